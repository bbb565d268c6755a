"""Both ADBC drivers: the one for Flight SQL, and the one for PostgreSQL, which moves rows by binary COPY."""

import contextlib
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from datetime import date, datetime, time, timezone
from decimal import Decimal

import adbc_driver_flightsql.dbapi as flightsql
import adbc_driver_postgresql.dbapi as postgresql
import psycopg
import pyarrow as pa
import pyarrow.compute as pc
import pytest
from adbc_driver_manager import Error
from flight_tools import BUDGET, credentials, eventually, within_budget

UUID = uuid.UUID("a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11")
TYPES = [
    ("boolean", "t", True),
    ("smallint", "-32768", -32768),
    ("integer", "7", 7),
    ("bigint", "9007199254740993", 9007199254740993),
    ("numeric(38,4)", "-12345678901234567890.0012", Decimal("-12345678901234567890.0012")),
    ("real", "1.5", 1.5),
    ("double precision", "1e100", 1e100),
    ("text", "naïve 雪", "naïve 雪"),
    ("varchar(3)", "abc", "abc"),
    ("char(3)", "é", "é  "),
    ("bpchar", "a ", "a "),
    ("bytea", "\\x00ff", b"\x00\xff"),
    ("date", "1969-12-31", date(1969, 12, 31)),
    ("timestamp", "2024-02-29 01:02:03.000004", datetime(2024, 2, 29, 1, 2, 3, 4)),
    ("timestamptz", "2024-06-30 12:00+02", datetime(2024, 6, 30, 10, tzinfo=timezone.utc)),
    ("interval", "1 year 2 days 3 seconds", pa.MonthDayNano([12, 2, 3 * 10**9])),
    ("timestamptz(0)", "2024-06-30 11:59:59.5+02", datetime(2024, 6, 30, 10, tzinfo=timezone.utc)),
    ("time", "23:02:03.000004", time(23, 2, 3, 4)),
    ("uuid", str(UUID), UUID),
]


@pytest.fixture(scope="module")
def cluster(start_cluster):
    return start_cluster("--memory", f"{BUDGET >> 20}MiB", "--threads", "2")


def by_flight(node, **options):
    return flightsql.connect(f"grpc://{node['flight']}", db_kwargs=credentials(node), **options)


def by_postgres(node, **options):
    return postgresql.connect(node["dsn"], **options)


@pytest.fixture(params=[by_flight, by_postgres])
def connect(request, cluster):
    with psycopg.connect(cluster.dsn, autocommit=True) as plain:
        plain.execute("DROP SCHEMA IF EXISTS other CASCADE; DROP TABLE IF EXISTS t CASCADE")
    with contextlib.ExitStack() as stack:

        def cursor(autocommit=True):
            connection = stack.enter_context(request.param(cluster.nodes[0], autocommit=autocommit))
            return stack.enter_context(connection.cursor())

        yield cursor


@pytest.fixture
def cursor(connect):
    return connect()


flight_only = pytest.mark.parametrize("connect", [by_flight], indirect=True)


def rows(cursor, sql, *parameters):
    cursor.execute(sql, parameters or None)
    return cursor.fetchall()


def sqlstate(state):
    return pytest.raises(Error, check=lambda error: error.sqlstate == state or state in str(error))


def test_every_type_is_read(cursor):
    cursor.execute(f"CREATE TABLE t (id integer, {', '.join(f'c{at} {ty[0]}' for at, ty in enumerate(TYPES))})")
    cursor.execute(f"INSERT INTO t VALUES (1, {', '.join(chr(39) + ty[1] + chr(39) for ty in TYPES)})")
    cursor.execute("INSERT INTO t (id) VALUES (2)")
    full, empty = rows(cursor, "SELECT * FROM t ORDER BY id")
    # The PostgreSQL driver gives a numeric as text, and a uuid as bytes.
    as_given = {Decimal: str, uuid.UUID: lambda value: value.bytes}
    for found, (ty, _, value) in zip(full[1:], TYPES, strict=True):
        assert found in (value, as_given.get(type(value), lambda same: same)(value)), ty
    assert empty == (2,) + (None,) * len(TYPES)
    cursor.execute("SELECT id, c3 FROM t WHERE false")
    assert cursor.fetch_arrow_table() == pa.schema({"id": pa.int32(), "c3": pa.int64()}).empty_table()


def test_parameters(cursor):
    cursor.execute("CREATE TABLE t (id integer, note text, day date)")
    given = [(1, "one", date(2024, 1, 1)), (2, None, date(2024, 1, 2)), (3, "it's", None)]
    cursor.executemany("INSERT INTO t VALUES ($1, $2, $3)", given)
    assert cursor.rowcount == 3
    for row in given:
        assert rows(cursor, "SELECT * FROM t WHERE id = $1", row[0]) == [row]
    assert rows(cursor, "SELECT id FROM t WHERE note = $1 OR day = $2 ORDER BY 1", "it's", given[0][2]) == [(1,), (3,)]
    with sqlstate("22012"):
        rows(cursor, "SELECT 1 / (id - $1) FROM t", 2)
    with sqlstate("42P01"):
        rows(cursor, "SELECT * FROM nothing")


@flight_only
def test_parameters_bring_their_types(connect):
    cursor = connect(autocommit=False)
    assert rows(cursor, "SELECT $1 + $2, $3, $4 < date '2024-01-02'", 1, 2, "x", "2024-01-01") == [(3, "x", True)]
    for ty, _, value in TYPES:
        assert rows(cursor, f"SELECT $1::{ty}", value) == [(value,)], ty


@flight_only
def test_a_numeric_with_no_declared_scale_travels_as_text(cursor):
    cursor.execute("SELECT * FROM (VALUES (1.50), (2 / 3.0), (NULL), (1e40)) v (n)")
    table = cursor.fetch_arrow_table()
    assert table["n"].to_pylist() == ["1.50", "0.66666666666666666667", None, "1" + "0" * 40]
    cursor.adbc_ingest("t", table)
    assert rows(cursor, "SELECT n * 2 FROM t WHERE n = $1", Decimal("1.5")) == [("3.00",)]
    assert rows(cursor, "SELECT n::numeric(5,3) FROM t WHERE n < $1", "1") == [(Decimal("0.667"),)]
    # Only a later piece of these answers has a NULL.
    late_null = "SELECT n FROM t WHERE n = 1.5 UNION ALL SELECT NULL"
    assert sorted(rows(cursor, late_null), key=str) == [("1.50",), (None,)]
    assert sorted(rows(cursor, "SELECT 1.5::numeric UNION ALL SELECT NULL"), key=str) == [(Decimal("1.5"),), (None,)]
    assert len(rows(cursor, "SELECT g / 3.0, nullif(g, 9000) FROM generate_series(1, 9000) g")) == 9000


@flight_only
def test_averages_quotients_and_roundings_are_decimals_that_drop_no_digit(cursor):
    cursor.execute("CREATE TABLE t (price numeric(10,2), units int, rate numeric)")
    cursor.execute("INSERT INTO t VALUES (1, 3, 0.125), (NULL, 4, 2), (1, 4, 1.5)")
    outputs = [
        ("sum(price)", 2, "2"),
        ("coalesce(sum(price), 0)", 2, "2"),
        ("sum(CASE WHEN units = 3 THEN price ELSE 0 END)", 2, "1"),
        ("round(avg(units), 2)", 2, "3.67"),
        ("trunc(sum(rate), 1)", 1, "3.6"),
        ("avg(units)", 24, "3.6666666666666667"),
        ("100.0 * sum(price / units)", 24, "58.333333333333333333"),
        ("(SELECT max(price) / 3 FROM t)", 24, "0.33333333333333333333"),
    ]
    query = f"SELECT {', '.join(f'{output} AS c{at}' for at, (output, _, _) in enumerate(outputs))} FROM t"
    types = [pa.decimal128(38, scale) for _, scale, _ in outputs]
    cursor.execute(f"CREATE VIEW v AS {query}")
    assert cursor.connection.adbc_get_table_schema("v").types == types
    for sql in [query, "SELECT * FROM v", f"WITH w AS MATERIALIZED ({query}) SELECT * FROM w"]:
        cursor.execute(sql)
        table = cursor.fetch_arrow_table()
        assert table.schema.types == types
        assert list(table.to_pylist()[0].values()) == [Decimal(value) for _, _, value in outputs]
    with pytest.raises(Exception, match="does not fit"):
        rows(cursor, "SELECT price / 3e12 FROM t UNION ALL SELECT price * 1e15 / 3 FROM t")
    assert rows(cursor, "SELECT (max(price) / 3e12)::text FROM t") == [("0.00000000000033333333333333333333",)]


@flight_only
@pytest.mark.parametrize(
    "output, value",
    [("avg(g * 1000000000000000)", "2e15"), ("0.15 * (min(g) / 30000.0)", "0.00000499999999999999999995")],
)
def test_very_large_and_very_small_quotients_arrive(cursor, output, value):
    assert rows(cursor, f"SELECT {output} FROM generate_series(1, 3) g") == [(Decimal(value),)]


def test_an_ingest_heeds_keys_and_an_upsert_returns_rows(cursor):
    cursor.execute("CREATE TABLE t (id bigint PRIMARY KEY, n numeric(6,2))")
    cursor.adbc_ingest("t", pa.table({"id": [1, 2]}), mode="append")
    with pytest.raises(Error, match="duplicate key"):
        cursor.adbc_ingest("t", pa.table({"id": [2, 3]}), mode="append")
    upsert = "INSERT INTO t VALUES (2, 1), (3, 2) ON CONFLICT (id) DO UPDATE SET n = 5 RETURNING id, n::integer"
    assert rows(cursor, upsert) == [(2, 5), (3, 2)]
    assert rows(cursor, "SELECT count(*) FROM t") == [(3,)]


@flight_only
def test_upserts_of_one_key_all_succeed(connect):
    cursors = [connect() for _ in range(4)]
    cursors[0].execute("CREATE TABLE t (id bigint PRIMARY KEY, n bigint)")
    upsert = "INSERT INTO t VALUES ({}, 1) ON CONFLICT (id) DO UPDATE SET n = t.n + 1"

    def count(cursor):
        for _ in range(4):
            assert len(rows(cursor, upsert.format(1) + " RETURNING n")) == 1
            cursor.executemany(upsert.format("$1"), [(1,), (1,)])

    with ThreadPoolExecutor(len(cursors)) as pool:
        list(pool.map(count, cursors))
    assert rows(cursors[0], "SELECT n FROM t") == [(48,)]


def test_ingest_in_each_mode(cursor):
    table = pa.table({"id": [1, 2], 'Odd "name"': ["a", None], "at": [datetime(2024, 1, 1, 1, 1, 1, 1), None]})
    with pytest.raises(Error, match="does not exist"):
        cursor.adbc_ingest("t", table, mode="append")
    for mode, count in [("create", 2), ("append", 4), ("create_append", 6), ("replace", 2)]:
        assert cursor.adbc_ingest("t", table, mode=mode) == 2
        assert rows(cursor, "SELECT count(*) FROM t") == [(count,)]
    with pytest.raises(Error, match="already exists"):
        cursor.adbc_ingest("t", table, mode="create")
    cursor.execute("CREATE SCHEMA other")
    cursor.adbc_ingest("t", table, db_schema_name="other")
    cursor.execute("SELECT * FROM other.t ORDER BY id")
    assert cursor.fetch_arrow_table() == table


@flight_only
def test_ingest_in_very_small_batches(cursor):
    table = pa.table({"x": pa.array(range(50_000), pa.int32())})
    assert cursor.adbc_ingest("t", table.to_reader(max_chunksize=5)) == 50_000


@flight_only
def test_a_created_column_of_json_is_json(cursor):
    cursor.execute("""SELECT '{"a": 1}'::jsonb AS doc""")
    cursor.adbc_ingest("t", cursor.fetch_arrow_table(), mode="create")
    assert rows(cursor, "SELECT doc ->> 'a' FROM t") == [("1",)]


@flight_only
def test_ingest_takes_other_arrow_types(cursor):
    columns = [
        (pa.array([255], pa.uint8()), "255"),
        (pa.array([2**64 - 1], pa.uint64()), str(2**64 - 1)),
        (pa.array([Decimal("1.50")], pa.decimal256(10, 2)), "1.50"),
        (pa.array(["large"], pa.large_string()), "large"),
        (pa.array(["a view that is not inline"], pa.string_view()), "a view that is not inline"),
        (pa.array(["category"]).dictionary_encode(), "category"),
        (pa.array([b"ab"], pa.binary(2)), "\\x6162"),
        (pa.array([UUID.bytes], pa.uuid()), str(UUID)),
        (pa.array([date(1969, 12, 31)], pa.date64()), "1969-12-31"),
        (pa.array([-1], pa.timestamp("s")), "1969-12-31 23:59:59"),
        (pa.array([1999], pa.timestamp("ns", "Asia/Tokyo")), "1970-01-01 00:00:00.000002+00"),
        (pa.array([1500], pa.duration("ms")), "00:00:01.5"),
        (pa.nulls(1), None),
    ]
    cursor.adbc_ingest("t", pa.table({f"c{at}": array for at, (array, _) in enumerate(columns)}))
    texts = ", ".join(f"c{at}::text" for at in range(len(columns)))
    assert rows(cursor, f"SELECT {texts} FROM t") == [tuple(text for _, text in columns)]


@flight_only
def test_ingest_converts_to_the_table_and_refuses_what_it_cannot_hold(cursor):
    cursor.execute("CREATE TABLE t (id smallint NOT NULL, code varchar(2), price numeric(4,1), day date, u uuid)")
    good = {"u": [str(UUID)], "price": [1.25], "id": [1], "day": pa.nulls(1)}
    cursor.adbc_ingest("t", pa.table(good), mode="append")
    overfull = pa.Array.from_buffers(pa.decimal128(4, 1), 1, [None, pa.py_buffer((10**9).to_bytes(16, "little"))])
    for name, values, state in [
        ("id", [40000], "22003"),
        ("id", pa.nulls(1), "23502"),
        ("id", [True], "42804"),
        ("code", ["abc"], "22001"),
        ("code", ["\0"], "22021"),
        ("code", [[["a"]]], "0A000"),
        ("price", overfull, "22003"),
        ("day", pa.array([2**31 - 2], pa.date32()), "22008"),
        ("nothing", [1], "42703"),
    ]:
        with sqlstate(state):
            cursor.adbc_ingest("t", pa.table(good | {name: values}), mode="append")
    assert rows(cursor, "SELECT * FROM t") == [(1, None, Decimal("1.3"), None, UUID)]
    cursor.adbc_ingest("t", pa.table(good | {"day": pa.array([2**31 - 1], pa.date32())}), mode="append")
    assert rows(cursor, "SELECT max(day)::text FROM t") == [("infinity",)]


@flight_only
def test_an_ingest_that_fails_halfway_changes_nothing(cursor):
    batch = pa.record_batch({"id": pa.arange(0, 100_000)})
    cursor.adbc_ingest("t", batch.slice(0, 3))

    def batches():
        yield from [batch] * 5
        raise OSError("the source broke")

    with pytest.raises((Error, OSError)):
        cursor.adbc_ingest("t", pa.RecordBatchReader.from_batches(batch.schema, batches()), mode="replace")
    assert rows(cursor, "SELECT count(*) FROM t") == [(3,)]
    # The client hears why, although it is still sending.
    with sqlstate("22021"):
        cursor.adbc_ingest("t", pa.Table.from_batches([pa.record_batch({"id": ["\0"] * 100_000})] * 50), mode="replace")
    assert rows(cursor, "SELECT count(*) FROM t") == [(3,)]


def test_transactions(connect):
    writer, reader = connect(autocommit=False), connect()
    reader.execute("CREATE TABLE t (id bigint)")
    for end, count in [(writer.connection.rollback, 0), (writer.connection.commit, 3)]:
        writer.execute("INSERT INTO t VALUES (1)")
        writer.adbc_ingest("t", pa.table({"id": [2, 3]}), mode="append")
        assert rows(writer, "SELECT count(*) FROM t") == [(3,)]
        assert rows(reader, "SELECT count(*) FROM t") == [(0,)]
        end()
        assert rows(reader, "SELECT count(*) FROM t") == [(count,)]

    writer.execute("DELETE FROM t")
    reader.execute("UPDATE t SET id = id + 1")
    with sqlstate("40001"):
        writer.connection.commit()
    # Whether or not the driver can go on, nothing commits by itself.
    with contextlib.suppress(Error):
        writer.adbc_ingest("t", pa.table({"id": [100]}), mode="append")
    with contextlib.suppress(Error):
        writer.execute("INSERT INTO t VALUES (100)")
    assert rows(reader, "SELECT sum(id)::bigint FROM t") == [(9,)]


@pytest.mark.parametrize("statement", ["SAVEPOINT s", "DECLARE c CURSOR WITH HOLD FOR SELECT 1"])
def test_flight_refuses_what_would_outlive_its_connection(cluster, statement):
    with by_flight(cluster.nodes[0], autocommit=False) as connection, connection.cursor() as cursor:
        with sqlstate("0A000"):
            cursor.execute(statement)


def test_tables_are_listed_and_described(cursor):
    cursor.execute("CREATE TABLE t (id bigint NOT NULL, note text)")
    cursor.execute("CREATE VIEW v AS SELECT note FROM t")
    connection = cursor.connection
    schema = connection.adbc_get_table_schema("t")
    assert (schema.names, schema.types) == (["id", "note"], [pa.int64(), pa.string()])
    catalogs = connection.adbc_get_objects(db_schema_filter="public").read_all().to_pylist()
    found = {
        table["table_name"]: (table["table_type"].lower(), [column["column_name"] for column in table["table_columns"]])
        for catalog in catalogs
        for schema in catalog["catalog_db_schemas"] or []
        for table in schema["db_schema_tables"]
    }
    assert found == {"t": ("table", ["id", "note"]), "v": ("view", ["note"])}
    assert cursor.adbc_execute_schema("SELECT id FROM t").types == [pa.int64()]
    assert connection.adbc_get_info()["vendor_name"] in ("Shardline", "PostgreSQL")


def test_a_catalog_too_wide_to_describe_at_once_is_listed_and_described_by_the_table(start_cluster):
    wide = start_cluster("--memory", f"{BUDGET >> 20}MiB", "--threads", "2", nodes=1)
    names = [f"c{at}_{'x' * 56}" for at in range(1600)]
    with psycopg.connect(wide.dsn, autocommit=True) as connection:
        for at in range(240):
            connection.execute(f"CREATE TABLE w{at} ({' int, '.join(names)} int)")
    with within_budget(wide), by_flight(wide.nodes[0], autocommit=True) as connection:
        with pytest.raises(Exception, match="53200"):
            connection.adbc_get_objects().read_all()
        [catalog] = connection.adbc_get_objects(depth="tables", db_schema_filter="public").read_all().to_pylist()
        assert len(catalog["catalog_db_schemas"][0]["db_schema_tables"]) == 240
        assert connection.adbc_get_table_schema("w239").names == names


def test_padding_of_more_than_the_budget_comes_out(cluster, cursor):
    count = BUDGET // 8192
    with within_budget(cluster):
        cursor.execute(f"SELECT c, c, c, c FROM (SELECT ''::char(4096) AS c FROM generate_series(1, {count})) q")
        assert sum(pc.sum(pc.utf8_length(batch[3])).as_py() for batch in cursor.fetch_record_batch()) == count * 4096


def test_more_than_the_budget_goes_in_and_comes_out(cluster, cursor):
    # Each batch is just under the 16 MiB that the Flight SQL driver sends at most.
    ids = pa.arange(0, 148_000)
    batch = pa.record_batch({"id": ids, "note": pc.utf8_lpad(ids.cast(pa.string()), 100, "x")})
    table = pa.Table.from_batches([batch] * 16)
    assert table.nbytes > 1.9 * BUDGET
    with within_budget(cluster):
        assert cursor.adbc_ingest("t", table) == table.num_rows
        cursor.execute("SELECT * FROM t")
        read = cursor.fetch_arrow_table()
    assert read.sort_by("id") == table.sort_by("id")


@flight_only
def test_a_query_stops_when_its_client_gives_up(cluster, cursor):
    endless = "SELECT count(*) FROM generate_series(1, 1000000) a, generate_series(1, 1000000) b WHERE a + b < 0"
    with psycopg.connect(cluster.dsn, autocommit=True) as plain:

        def is_running():
            return plain.execute("SELECT 1 FROM shardline.queries WHERE query = %s AND state = 'running'", [endless]).rowcount

        def cancel():
            eventually(is_running)
            cursor.adbc_cancel()

        canceller = threading.Thread(target=cancel)
        canceller.start()
        with pytest.raises(Error, match="(?i)cancel"):
            rows(cursor, endless)
        canceller.join()
        eventually(lambda: not is_running())
    assert rows(cursor, "SELECT 1") == [(1,)]


def test_ingest_fills_in_defaults_and_meets_constraints(cursor):
    cursor.execute("CREATE TABLE t (id serial, gone int, x bigint CHECK (x > 0), note text DEFAULT 'none')")
    cursor.execute("ALTER TABLE t DROP gone")
    cursor.adbc_ingest("t", pa.table({"x": [7, 8]}), mode="append")
    assert rows(cursor, "SELECT * FROM t ORDER BY x") == [(1, 7, "none"), (2, 8, "none")]
    assert cursor.connection.adbc_get_table_schema("t").names == ["id", "x", "note"]
    with pytest.raises(Error, match="t_x_check"):
        cursor.adbc_ingest("t", pa.table({"x": [0]}), mode="append")


def test_a_value_that_arrow_cannot_hold_fails_its_statement_and_saves_nothing(cluster):
    with by_flight(cluster.nodes[0], autocommit=True) as connection, connection.cursor() as cursor:
        cursor.executescript("CREATE TABLE shifts (ends time, hours numeric(30, 0))")
        for value in ["ends", "ARRAY[ends]", "hours + 1 / 3e3"]:
            with pytest.raises(Error, match="does not fit"):
                cursor.execute(f"INSERT INTO shifts VALUES ('24:00', 1e29) RETURNING {value}")
                cursor.fetchall()
            cursor.execute("SELECT count(*), time '23:59:59.999999' FROM shifts")
            assert cursor.fetchall() == [(0, time.max)]


def test_an_ingest_replaces_no_table_further_along_the_search_path(cursor):
    for statement in ["CREATE TABLE t AS SELECT 1 AS n", "CREATE SCHEMA other", "SET search_path = other, public"]:
        cursor.execute(statement)
    cursor.adbc_ingest("t", pa.table({"n": [2]}), mode="replace")
    assert rows(cursor, "SELECT a.n, b.n FROM public.t a, other.t b") == [(1, 2)]


def test_lists_are_ingested_into_a_new_table(cursor):
    cursor.adbc_ingest("t", pa.table({"n": [1], "words": [["a", None]]}))
    assert rows(cursor, "SELECT words FROM t") == [(["a", None],)]


def test_a_list_without_a_type_fits_any_array_and_no_member_is_cut(cluster):
    with by_flight(cluster.nodes[0], autocommit=True) as connection, connection.cursor() as cursor:
        cursor.executescript("CREATE TABLE lists (numbers int[], codes varchar(2)[])")
        with pytest.raises(Error, match="too long"):
            cursor.adbc_ingest("lists", pa.table({"codes": ["{abc}"]}), mode="append")
        cursor.adbc_ingest("lists", pa.table({"numbers": [[]], "codes": ["{ab}"]}), mode="append")
        cursor.execute("SELECT * FROM lists WHERE numbers = $1", [[]])
        assert cursor.fetchall() == [([], ["ab"])]
