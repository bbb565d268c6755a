"""The syntax that PostgreSQL lacks, on random rows and against DuckDB. Each query also runs as a view."""

import random

import duckdb
import psycopg
import pytest

QUERIES = 75


def value(rng, most):
    """Small values are the most common, so that keys are uneven and times tie."""
    return "NULL" if rng.random() < 0.08 else str(int(most * rng.random() ** 3))


def asof_join(rng):
    keys = rng.sample(["l.a = r.a", "r.b IS NOT DISTINCT FROM l.b", "l.b % 2 = r.a % 2"], rng.randrange(3))
    sides = rng.sample([rng.choice(["l.t", "l.t + 1"]), "r.t"], 2)
    on = " AND ".join([*keys, f"{sides[0]} {rng.choice(['<', '<=', '>', '>='])} {sides[1]}"])
    tables = rng.sample(["big", "small"], 2)
    where = rng.choice(["true", "r.t % 2 = 0", "l.a = 0", "r.t > 20", "r.t IS NULL"])
    # Which of several rows with one time is taken is left open, so only that time is compared.
    return (
        f"SELECT l.id, r.t FROM {tables[0]} l ASOF {rng.choice(['', 'LEFT'])} JOIN {tables[1]} r ON {on} WHERE {where}"
    )


def qualify(rng):
    call = rng.choice(["rank()", "dense_rank()", "count(*)", "max(b)"])
    window = f"{call} OVER (PARTITION BY {rng.choice(['a', 'b', 'a, b'])} ORDER BY t {rng.choice(['ASC', 'DESC'])} NULLS LAST)"
    test = f"{rng.choice(['=', '<=', '>'])} {rng.randrange(1, 4)} {rng.choice(['', 'AND t > 3', 'OR a = 2'])}"
    return rng.choice(
        [
            f"SELECT * EXCLUDE (b) REPLACE (t + a AS t) FROM big WHERE id % 5 > 0 QUALIFY {window} {test}",
            f"SELECT id, {window} AS w, w + a AS more FROM big QUALIFY w {test}",
            f"SELECT a, b, t, sum(id) AS s, s % 7 AS m FROM big GROUP BY a, b, t QUALIFY {window} {test}",
            f"SELECT a, count(*) AS c, t % {rng.randrange(2, 9)} AS m, 1 AS one FROM big GROUP BY ALL",
        ]
    )


def pivot(rng):
    calls = rng.sample(
        ["sum(t) AS s", "count(t) AS c", "min(t + 1) AS m", "count(DISTINCT t) AS d"], rng.randrange(1, 3)
    )
    values = ", ".join(rng.sample(["0", "1", "2", "9", "NULL"], rng.randrange(1, 4)))
    columns = rng.choice(["b, t", "a, b, t", "a, b, t, id % 3 AS third"])
    return f"SELECT * FROM (SELECT {columns} FROM big) PIVOT ({', '.join(calls)} FOR b IN ({values}))"


@pytest.mark.parametrize("strategy", ["auto", "shuffle"])
def test_random_queries_agree_with_duckdb(cluster, strategy):
    rng, theirs = random.Random(strategy), duckdb.connect()
    with psycopg.connect(cluster.dsn, autocommit=True) as ours:
        ours.execute(f"SET shardline.join_strategy = {strategy}")
        for table, count in [("big", 3000), ("small", 200)]:
            rows = ", ".join(f"({n}, {value(rng, 6)}, {value(rng, 4)}, {value(rng, 500)})" for n in range(count))
            for engine in (ours, theirs):
                engine.execute(f"CREATE OR REPLACE TABLE {table} (id int, a int, b int, t int)")
                engine.execute(f"INSERT INTO {table} VALUES {rows}")
        for _ in range(QUERIES):
            query = rng.choice([asof_join, qualify, pivot])(rng)
            expected = theirs.execute(query).fetchall()
            names = [column[0] for column in theirs.description]
            ours.execute(f"CREATE TEMP VIEW stored AS {query}")
            for text in (query, "TABLE stored"):
                found = ours.execute(text)
                assert [column.name for column in found.description] == names, query
                assert sorted(map(plain, found.fetchall())) == sorted(map(plain, expected)), query
            ours.execute("DROP VIEW stored")


def plain(row):
    return [-1 if cell is None else int(cell) for cell in row]
