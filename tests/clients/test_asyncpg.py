"""asyncpg looks most types of array up in the catalog, with recursive queries."""

import asyncio
from datetime import date
from decimal import Decimal

import asyncpg


def test_arrays_as_parameters_and_results(cluster):
    async def ask():
        connection = await asyncpg.connect(cluster.dsn)
        for name, values in [("int", [1, None]), ("date", [date(2024, 2, 29)]), ("numeric", [Decimal("1.50")]), ("bool", [])]:
            assert await connection.fetchval(f"SELECT $1::{name}[]", values) == values
        await connection.execute("""CREATE TYPE size AS ENUM ('s', 'x, "l"'); CREATE TABLE shirts (id int, sizes size[])""")
        await connection.execute("INSERT INTO shirts VALUES (1, $1)", ['x, "l"', None])
        found = await connection.fetchval("SELECT sizes FROM shirts WHERE sizes[1] = ANY ($1) AND sizes[1] > $2", ['x, "l"'], "s")
        assert found == ['x, "l"', None]
        await connection.close()

    asyncio.run(ask())


def test_a_cursor_skips_rows_and_a_seed_may_be_a_parameter(cluster):
    async def ask():
        connection = await asyncpg.connect(cluster.dsn)
        await connection.execute("CREATE TABLE numbers AS SELECT generate_series(1, 20000) AS n")
        async with connection.transaction():
            cursor = await connection.cursor("SELECT n FROM numbers ORDER BY n")
            steps = [await cursor.forward(9000), (await cursor.fetchrow())[0], await cursor.forward(20000), await cursor.fetchrow()]
            assert steps == [9000, 9001, 10999, None]
        sample = "SELECT sum(n) FROM numbers TABLESAMPLE BERNOULLI (10) REPEATABLE ({})"
        assert await connection.fetchval(sample.format("$1"), 7) == await connection.fetchval(sample.format(7))
        await connection.close()

    asyncio.run(ask())
