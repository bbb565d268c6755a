"""psycopg 3: parameters, binary values, pipelines and named cursors."""

from datetime import date, datetime, timedelta, timezone
from decimal import Decimal
from uuid import UUID

import psycopg
import pytest

VALUES = {
    "boolean": True,
    "smallint": -32768,
    "integer": 2**31 - 1,
    "bigint": -(2**63),
    "numeric(12,3)": Decimal("-1234.500"),
    "real": 1.5,
    "double precision": 1e-300,
    "text": "naïve 'text' \\",
    "varchar(5)": "short",
    "bytea": b"\x00\xff",
    "date": date(1969, 12, 31),
    "timestamp": datetime(2024, 2, 29, 1, 2, 3, 456789),
    "timestamptz": datetime(2024, 2, 29, 1, 2, 3, tzinfo=timezone.utc),
    "interval": timedelta(days=3, microseconds=7),
    "uuid": UUID(int=2**100 + 1),
}


@pytest.fixture
def connection(cluster):
    with psycopg.connect(cluster.dsn) as connection:
        yield connection
        connection.rollback()


@pytest.mark.parametrize("placeholder", ["%t", "%b"])
@pytest.mark.parametrize("binary", [False, True])
def test_every_type_comes_back_as_it_was_sent(connection, placeholder, binary):
    connection.execute(f"create table t ({', '.join(f'c{at} {ty}' for at, ty in enumerate(VALUES))})")
    rows = [tuple(VALUES.values()), (None,) * len(VALUES)]
    connection.cursor().executemany(f"insert into t values ({', '.join([placeholder] * len(VALUES))})", rows)
    assert connection.execute("select * from t order by c0", binary=binary).fetchall() == rows


@pytest.mark.parametrize("placeholder", ["%t", "%b"])
@pytest.mark.parametrize("binary", [False, True])
def test_a_plain_numeric_keeps_its_digits_and_its_scale(connection, placeholder, binary):
    texts = ["1.50", "-0.000012300", "0.000", "10000", "1" + "0" * 60, "-0." + "0" * 70 + "7", "123456789" * 9 + ".5"]
    connection.execute("create table t (at int, n numeric)")
    connection.cursor().executemany(f"insert into t values (%s, {placeholder})", list(enumerate(map(Decimal, texts))))
    found = connection.execute("select n, n::text from t order by at", binary=binary).fetchall()
    assert [(f"{n:f}", text) for n, text in found] == [(text, text) for text in texts]
    third = connection.execute(f"select {placeholder} / 3", [Decimal("2.0")], binary=binary).fetchone()
    assert third == (Decimal("0.66666666666666666667"),)


def test_a_pipeline_that_fails_saves_nothing_since_its_last_sync(cluster):
    with psycopg.connect(cluster.dsn, autocommit=True) as connection:
        connection.execute("create table piped (k int not null)")
        with pytest.raises(psycopg.errors.NotNullViolation), connection.pipeline() as pipeline:
            for k in range(10):
                connection.execute("insert into piped values (%s)", [k])
            pipeline.sync()
            for k in [10, None, 11]:
                connection.execute("insert into piped values (%s)", [k])
        assert connection.execute("select count(*), max(k) from piped").fetchone() == (10, 9)


NUMBERS = "select n from generate_series(1, %s) n order by n"


@pytest.mark.parametrize("binary", [False, True])
def test_a_named_cursor_gives_every_row_once(connection, binary):
    with connection.cursor("numbers", binary=binary) as cursor:
        cursor.execute(NUMBERS, [50_000])
        assert cursor.description[0].name == "n"
        assert cursor.fetchone() == (1,)
        assert cursor.fetchmany(9999)[-1] == (10_000,)
        cursor.scroll(5)
        assert connection.execute("select name from pg_cursors").fetchall() == [("numbers",)]
        assert cursor.fetchone() == (10_006,)
        cursor.scroll(20_000, mode="absolute")
        cursor.itersize = 777
        assert [n for (n,) in cursor] == list(range(20_001, 50_001))
        assert cursor.fetchall() == []
    with connection.cursor("never executed"):
        assert connection.execute("select name from pg_cursors").fetchall() == []


def test_only_a_held_cursor_outlives_its_transaction(connection):
    held, plain = connection.cursor("held", withhold=True), connection.cursor("plain")
    for cursor in held, plain:
        assert cursor.execute(NUMBERS, [3]).fetchone() == (1,)
    connection.commit()
    with pytest.raises(psycopg.errors.InvalidCursorName):
        plain.fetchone()
    connection.rollback()
    assert held.fetchall() == [(2,), (3,)]
    held.close()


def test_a_nested_transaction_fails_alone(connection):
    connection.execute("create table nested (k int not null)")
    with connection.transaction():
        connection.execute("insert into nested values (1)")
    with pytest.raises(psycopg.errors.NotNullViolation), connection.transaction():
        connection.execute("insert into nested values (2)")
        connection.execute("insert into nested values (null)")
    assert connection.execute("select k from nested").fetchall() == [(1,)]


def test_types_are_looked_up(connection):
    found = psycopg.types.TypeInfo.fetch(connection, "double precision")
    assert (found.name, found.oid, found.array_oid, found.regtype) == ("float8", 701, 1022, "double precision")
    assert psycopg.types.TypeInfo.fetch(connection, "hstore") is None
