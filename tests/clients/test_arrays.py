"""Arrays and JSON through the drivers: as parameters, in COPY, and as Arrow lists."""

import datetime as dt
from decimal import Decimal

import psycopg
import pyarrow as pa
import pytest
from conftest import Cluster
from psycopg.types.json import Json, Jsonb
from test_adbc import by_flight

DOCUMENT = {"a": [1, None, "é\n"], "b": {}}
ARRAYS = {
    "bigint[]": [1, None, -(2**63)],
    "text[]": ["", None, 'a "b", \\c', "NULL"],
    "numeric[]": [Decimal("1.50")],
    "timestamptz[]": [dt.datetime(2024, 1, 1, tzinfo=dt.UTC)],
    "time[]": [dt.time(1, 2, 3, 4)],
    "bytea[]": [b"\0\1\2"],
    "boolean[]": [],
}


@pytest.mark.parametrize("binary", [False, True])
def test_values_survive_parameters_and_copy(cluster: Cluster, binary: bool) -> None:
    types, values = [*ARRAYS, "json", "jsonb"], [*ARRAYS.values(), Json(DOCUMENT), Jsonb(DOCUMENT)]
    with psycopg.connect(cluster.dsn) as connection, connection.cursor(binary=binary) as cursor:
        cursor.execute(f"CREATE TEMP TABLE t ({', '.join(f'c{at} {ty}' for at, ty in enumerate(types))})")
        marks = ["%b" if binary and value else "%t" for value in values]
        cursor.execute(f"INSERT INTO t VALUES ({', '.join(marks)})", values)
        with cursor.copy(f"COPY t FROM STDIN (FORMAT {'binary' if binary else 'text'})") as copy:
            copy.set_types(types)
            copy.write_row(values)
        cursor.execute("SELECT * FROM t WHERE c0[1] = ANY (%s) AND c1[4] = ANY (%s)", [[1, 2], ["NULL"]])
        assert cursor.fetchall() == [(*ARRAYS.values(), DOCUMENT, DOCUMENT)] * 2


def test_arrays_are_lists_in_arrow(cluster: Cluster) -> None:
    columns = {f"c{at}": [array, None, array[:1]] * 5000 for at, array in enumerate(ARRAYS.values())}
    table = pa.table({"id": range(15_000), **columns})
    with by_flight(cluster.nodes[0], autocommit=True) as connection, connection.cursor() as cursor:
        cursor.adbc_ingest("lists", table)
        cursor.execute("SELECT * FROM lists ORDER BY id")
        assert cursor.fetch_arrow_table().to_pydict() == table.to_pydict()
        cursor.execute("SELECT to_jsonb(c2), ARRAY['a'::char(2)] FROM lists WHERE id = 0")
        assert cursor.fetchall() == [("[1.50]", ["a "])]
