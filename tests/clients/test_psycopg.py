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


@pytest.mark.parametrize("call, second", [("lag(n, %s)", 1), ("lead(n, %s)", 3), ("nth_value(n, %s)", 1), ("ntile(%s)", 1)])
def test_the_count_of_a_window_function_may_be_a_parameter_of_open_type(connection, call, second):
    rows = connection.execute(f"select {call} over (order by n) from generate_series(1, 3) n order by n", ["1"])
    assert rows.fetchall()[1] == (second,)


def test_the_ends_of_a_series_of_times_may_be_parameters_of_open_type(connection):
    rows = connection.execute("select * from generate_series(%s, %s, interval '1 day')", ["2024-01-01 00:00Z", "2024-01-02 00:00Z"])
    assert rows.fetchall() == [(datetime(2024, 1, day, tzinfo=timezone.utc),) for day in (1, 2)]


def test_the_text_with_which_asyncpg_resets_a_pooled_connection(connection):
    connection.execute("set search_path = nowhere")
    connection.execute("SELECT pg_advisory_unlock_all();\nCLOSE ALL;\nUNLISTEN *;\nRESET ALL;")
    assert connection.execute("show search_path").fetchone() != ("nowhere",)


def rolled_up(connection, outputs, keys, value):
    text = f"select {outputs} from generate_series(1, 1) k where k + 1 > 0 group by {keys}"
    return sorted(connection.execute(text, {"p": value, "q": type(value)(1)}), key=str)


@pytest.mark.parametrize(
    "outputs, keys, rows",
    [
        ("%(p)s::int, grouping(1::int), count(*)", "rollup (1::int)", [(2, 0, 1), (2, 1, 1)]),
        ("k, (k + 1) * 2", "k, rollup (k + %(p)s)", [(1, 4), (1, 4)]),
        ("k, k + %(q)s", "k, rollup (k + %(p)s)", [(1, 2), (1, 2)]),
        ("k + 1 as a, k + %(p)s as b, grouping(k + 1)", "rollup (b), a", [(2, 3, 0), (2, None, 0)]),
    ],
)
def test_a_parameter_does_not_make_a_key_of_a_rollup_out_of_another_expression(connection, outputs, keys, rows):
    assert rolled_up(connection, outputs, keys, 2) == rows
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        rolled_up(connection, outputs, keys, psycopg.types.numeric.Int4(1))


@pytest.mark.parametrize(
    "outputs, keys, rows",
    [
        ("k + %(p)s, sum(k + 1)", "rollup (1)", [(2, 2), (None, 2)]),
        # The parameter is a smallint, which makes another key than the integer 1 does.
        ("k, (k + 1) * 2", "k, rollup (k + %(p)s)", [(1, 4), (1, 4)]),
        ("k + 1 as a, k + %(p)s as b, grouping(k + 1)", "rollup (b), a", [(2, 2, 0), (2, None, 0)]),
        ("%(p)s::int, k + 1", "rollup (1, 2)", [(1, 2), (1, None), (None, None)]),
        ("case when %(p)s = 1 then k + 1 else k end, count(*)", "rollup (1)", [(2, 1), (None, 1)]),
    ],
)
def test_a_key_of_a_rollup_may_have_a_parameter(connection, outputs, keys, rows):
    assert rolled_up(connection, outputs, keys, 1) == rows


def test_an_empty_select_list_may_stand_before_where(connection: psycopg.Connection) -> None:
    assert connection.execute("SELECT EXISTS (SELECT WHERE 1 = 1)").fetchone() == (True,)


@pytest.mark.parametrize("prepare", [False, True])
def test_a_time_in_a_parameter_gives_the_columns_of_that_time(cluster, prepare):
    with psycopg.connect(cluster.dsn, autocommit=True) as db:
        db.execute("CREATE TABLE dated AS SELECT 1 AS k, 2 AS v")
        times = [db.execute("SELECT now()").fetchone()]
        db.execute("ALTER TABLE dated DROP COLUMN v")
        times.append(db.execute("SELECT now()").fetchone())
        read = "SELECT * FROM dated FOR SYSTEM_TIME AS OF %s"
        assert [db.execute(read, time, prepare=prepare).fetchone() for time in 2 * times] == 2 * [(1, 2), (1,)]
        db.execute("DROP TABLE dated PURGE")
