"""Every type, in every format, with every option and by every way of reading: the exact value, or an error."""

import contextlib
import csv
import datetime as dt
import itertools
import json
import os
import subprocess
from decimal import Decimal
from urllib.parse import quote

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from adbc_driver_flightsql import dbapi
from conftest import BINARY

DMY, COMMA, COERCE = {"date_order": "dmy"}, {"decimal_comma": "true"}, {"coerce": "true"}
OSLO = {"time_zone": "Europe/Oslo"}
UUID = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"

# The type, the file's texts, the options, and the values as they are printed. None stands for a refusal.
TEXTS = [
    ("boolean", ["TRUE"], {}, ["true"]),
    ("smallint", ["1.234,"], {}, None),
    ("integer", ["-7"], COMMA, ["-7"]),
    ("bigint", ["007"], {}, None),
    ("bigint", ["007"], COERCE, ["7"]),
    ("numeric", ["1,50"], COMMA, ["1.50"]),
    ("numeric(18,1)", ["19.99"], {}, None),
    ("numeric(18,1)", ["19.99"], COERCE, ["20.0"]),
    ("numeric(18,1)", ["1.234,5"], COMMA, ["1234.5"]),
    ("numeric(9,1)", ["19.99"], {}, ["20.0"]),
    ("real", ["16777217"], {}, None),
    ("double precision", ["9007199254740993"], {}, None),
    ("double precision", ["0,1"], COMMA, ["0.1"]),
    ("text", ["03/02/2024", "1,5"], DMY | COMMA, ["03/02/2024", "1,5"]),
    ("varchar(3)", ["abcd"], {}, None),
    ("char(3)", ["abc"], {}, ["abc"]),
    ("bytea", ["\\x00ff"], {}, ["\\x00ff"]),
    ("uuid", [UUID], {}, [UUID]),
    ("date", ["03/02/2024", "Sat, 03.02.2024", "3  2 2024"], DMY, ["2024-02-03"] * 3),
    ("date", ["03/02/2024"], {}, None),
    ("date", ["03/02/2024", "31/12/2024"], {}, ["2024-02-03", "2024-12-31"]),
    ("date", ["03/02/2024", "12/31/2024"], {}, ["2024-03-02", "2024-12-31"]),
    ("date", ["2024-02-03 10:00"], {}, None),
    ("date", ["030224"], DMY, None),
    ("timestamp", ["CET 2024-03-01 10:00:00"], {}, None),
    ("interval", ["1.123456789 seconds"], {}, None),
    ("time", ["10:00:00.1234567"], {}, None),
    ("time(0)", ["10:00+02"], {}, None),
    ("time(0)", ["10:00:00.7"], {}, ["10:00:01"]),
    ("timestamp", ["10:00 03/02/24"], DMY, ["2024-02-03 10:00:00"]),
    ("timestamp(3)", ["03/02/2024 10:00:00.123456789"], DMY, ["2024-02-03 10:00:00.123"]),
    ("timestamp(3)", ["2024-02-03 10:00:00.123456789+02"], {}, None),
    ("timestamptz", ["2016-12-31 23:59:60Z"], {}, None),
    ("timestamptz(0)", ["03/02/2024 10:00"], DMY | OSLO, ["2024-02-03 09:00:00+00"]),
    ("interval", ["00:00:00.1234567"], {}, None),
    ("interval", ["1 day 02:00:00.5"], {}, ["1 day 02:00:00.5"]),
]

NOON = dt.datetime(2024, 2, 3, 12)
STORED = [
    ("numeric", 0.1 + 0.2, {}, ["0.30000000000000004"]),
    ("numeric(18,3)", 1.234, COMMA, ["1.234"]),
    ("numeric(18,1)", Decimal("19.99"), {}, None),
    ("text", b"ab", {}, ["ab"]),
    ("bigint", 3.0, {}, ["3"]),
    ("double precision", 2**53 + 1, {}, None),
    ("date", NOON, {}, None),
    ("time(0)", NOON, {}, None),
    ("time", dt.timedelta(hours=26), {}, None),
    ("timestamp(3)", NOON.replace(tzinfo=dt.UTC), OSLO, None),
    ("timestamptz(3)", NOON, OSLO, ["2024-02-03 11:00:00+00"]),
]


@pytest.fixture(scope="module")
def cluster(start_cluster):
    return start_cluster(nodes=1)


@pytest.fixture
def db(cluster, tmp_path):
    """A connection, with the test's folder as a location."""
    with psycopg.connect(cluster.dsn, autocommit=True, prepare_threshold=None) as connection:
        connection.execute(f"DROP LOCATION IF EXISTS here; CREATE LOCATION here URL '{tmp_path}'")
        yield connection


def write(path, **columns):
    path.parent.mkdir(parents=True, exist_ok=True)
    rows = list(zip(*columns.values(), strict=True))
    if path.suffix == ".parquet":
        pq.write_table(pa.table(columns), path)
    elif path.suffix == ".json":
        path.write_text("".join(json.dumps(dict(zip(columns, row, strict=True))) + "\n" for row in rows))
    else:
        with path.open("w", newline="") as file:
            csv.writer(file).writerows([list(columns), *rows])
    return path


def load(cluster, *arguments):
    environment = {**os.environ, "SHARDLINE_DSN": cluster.dsn}
    return subprocess.run([BINARY, "load", *arguments], env=environment, capture_output=True, text=True)


def outcomes(cluster, db, path, form, columns, value, options):
    """What each way of reading makes of the files: the values, or None if it refuses their data."""

    def answer(source, before="SELECT 1"):
        try:
            db.execute(before)
            return [text for (text,) in db.execute(f"SELECT {value}::text FROM {source} ORDER BY id")]
        except psycopg.DataError:
            return None

    def loaded(*more):
        flags = [f"--{name.replace('_', '-')}={given}".removesuffix("=true") for name, given in options.items()]
        done = load(cluster, "t", path, "--truncate", *flags, *more)
        assert not done.returncode or f"nothing was loaded: {path}" in done.stderr, done.stderr
        return None if done.returncode else answer("t")

    db.execute(f"DROP TABLE IF EXISTS t; CREATE TABLE t ({columns}) DISTRIBUTED REPLICATED")
    listed = "".join(f", {name} => '{given}'" for name, given in options.items())
    return {
        "query": answer(f"read_{form}('{path}'{listed}) AS f ({columns})"),
        "COPY": answer("t", f"COPY t FROM '{path}' (FORMAT {form}{listed.replace(' =>', '')})"),
        "load on the nodes": loaded(),
        "load through the client": loaded("--through-client"),
    }


def assert_all(found, expected, path):
    assert found == dict.fromkeys(found, expected), path


@pytest.mark.parametrize(("ty", "texts", "options", "expected"), TEXTS)
def test_a_text_means_the_same_wherever_it_stands(cluster, db, tmp_path, ty, texts, options, expected):
    ids = list(range(len(texts)))
    shapes = {"plain": texts, "literal": [f"{{{json.dumps(it)}}}" for it in texts], "list": [[it] for it in texts]}
    for form, shape in itertools.product(["csv", "json", "parquet"], shapes):
        if (form, shape) != ("csv", "list"):
            path = write(tmp_path / f"{shape}.{form}", id=ids, x=shapes[shape])
            column, value = (ty, "x") if shape == "plain" else (f"{ty}[]", "x[1]")
            assert_all(outcomes(cluster, db, path, form, f"id int, x {column}", value, options), expected, path)
    # The name of one folder says nothing of the order of day and month in another.
    if len(texts) == 1 or options:
        path = tmp_path / "folders"
        for at, text in enumerate(texts):
            write(path / f"x={quote(text, safe='')}" / "a.csv", id=[at])
        assert_all(outcomes(cluster, db, path, "csv", f"id int, x {ty}", "x", options), expected, path)


@pytest.mark.parametrize(("ty", "stored", "options", "expected"), STORED)
def test_a_value_of_parquet_is_kept_or_refused(cluster, db, tmp_path, ty, stored, options, expected):
    for column, value, written in (ty, "x", stored), (f"{ty}[]", "x[1]", [stored]):
        path = write(tmp_path / "a.parquet", id=[1], x=[written])
        assert_all(outcomes(cluster, db, path, "parquet", f"id int, x {column}", value, options), expected, column)


@pytest.mark.parametrize(
    ("usual", "odd"),
    [
        ("1.25::numeric(10,2)", "1.255::numeric(10,3)"),
        ("ARRAY[1.25]::numeric(10,2)[]", "ARRAY[1.255]::numeric(10,3)[]"),
        ("'2024-01-01'::timestamp(0)", "'2024-01-01 10:00:00.7'::timestamp(3)"),
        ("'2024-01-01'::timestamptz(0)", "'2024-01-01 10:00:00.7'::timestamptz"),
        ("'10:00'::time(0)", "'10:00:00.7'::time(3)"),
        ("'1 s'::interval(0)", "'1.7 s'::interval"),
        ("'a'::varchar(1)", "'b  '::varchar(5)"),
    ],
)
def test_the_files_that_were_sampled_change_no_value_of_another(db, tmp_path, usual, odd):
    for at in range(10):
        db.execute(f"COPY (SELECT {at} AS id, {odd if at == 5 else usual} AS x) TO '{tmp_path}/{at}.parquet'")
    query = f"SELECT x::text FROM read_parquet('{tmp_path}') WHERE id = 5"
    with pytest.raises(psycopg.DataError, match="would"):
        db.execute(query)
    (tmp_path / "5.parquet").rename(tmp_path / "last.parquet")
    assert db.execute(query).fetchall() == db.execute(f"SELECT ({odd})::text").fetchall()


@pytest.mark.parametrize("form", ["csv", "json", "parquet"])
def test_numbers_do_not_become_texts_because_the_sampled_files_have_none(db, tmp_path, form):
    for at in range(10):
        write(tmp_path / f"{at}.{form}", id=[1, 2], x=[9, 10] if at == 5 else [None, None])
    assert db.execute(f"SELECT max(x) FROM read_{form}('{tmp_path}')").fetchall() == [(10,)]


@pytest.mark.parametrize("form", ["parquet", "csv", "json"])
def test_such_numbers_are_refused_if_the_files_are_too_many_to_search(db, tmp_path, form):
    for at in range(200):
        write(tmp_path / f"{at:03}.{form}", id=[1, 2], x=[9, 10] if at == 5 else [None, None])
    with pytest.raises(psycopg.errors.DatatypeMismatch, match="List the columns"):
        db.execute(f"SELECT max(x) FROM read_{form}('{tmp_path}')")


@pytest.mark.parametrize("form", ["parquet", "csv", "json"])
@pytest.mark.parametrize(("filled", "values"), [([5], ["9", "x"]), (range(5, 9), [9, 10]), ([], [None, None])])
def test_a_column_that_few_of_many_files_fill_is_read_if_its_type_is_sure(db, tmp_path, form, filled, values):
    for at in range(200):
        write(tmp_path / f"{at:03}.{form}", id=[1, 2], x=values if at in filled else [None, None])
    assert db.execute(f"SELECT max(x), count(id) FROM read_{form}('{tmp_path}')").fetchall() == [(values[1], 400)]


@pytest.mark.parametrize("files", [10, 200])
def test_the_type_that_pandas_gives_an_empty_column_changes_no_answer(db, tmp_path, files):
    for at in range(files):
        write(tmp_path / f"{at:03}.parquet", x=[9] if at == 5 else pa.nulls(1, pa.float64()))
    with contextlib.nullcontext() if files == 10 else pytest.raises(psycopg.errors.DatatypeMismatch):
        assert db.execute(f"SELECT max(x / 2) FROM read_parquet('{tmp_path}')").fetchall() == [(4,)]


@pytest.mark.parametrize("filled", [[1, 2], [NOON.date()], [{"a": 1}]])
def test_empty_lists_have_no_say_in_the_type(cluster, db, tmp_path, filled):
    lists = [[], filled, [None]]
    for at, items in enumerate(lists):
        write(tmp_path / f"{at}.parquet", id=[at], x=[items])
    db.execute("DROP TABLE IF EXISTS t")
    assert load(cluster, "t", tmp_path, "--create").returncode == 0
    for source in "t", f"read_parquet('{tmp_path}')":
        assert [x for (x,) in db.execute(f"SELECT x FROM {source} ORDER BY id")] == lists


@pytest.mark.parametrize("null", ['"N"', "a,b", "a\nb"])
def test_no_export_has_a_null_that_cannot_be_read_back(db, tmp_path, null):
    with pytest.raises(psycopg.errors.InvalidParameterValue, match="the text for NULL"):
        db.execute(f"COPY (SELECT 1 AS id, NULL AS x) TO '{tmp_path}/a.csv' (NULL '{null}')")
    assert not list(tmp_path.iterdir())


def test_a_word_does_not_become_a_boolean_because_the_sampled_files_have_those(db, tmp_path):
    for at in range(10):
        write(tmp_path / f"{at}.csv", x=["NO" if at == 5 else "true"])
    with pytest.raises(psycopg.DataError, match="NO would become"):
        db.execute(f"SELECT x FROM read_csv('{tmp_path}')")


@pytest.mark.parametrize("form", ["csv", "json", "parquet"])
def test_a_files_own_column_goes_before_its_folder(db, tmp_path, form):
    for at in range(10):
        write(tmp_path / f"day={at}" / f"a.{form}", id=[at], **({"day": [99]} if at == 5 else {}))
    for columns, condition in itertools.product(["", "AS f (id int, day int)"], ["id = 5", "day = 99"]):
        query = f"SELECT id, day FROM read_{form}('{tmp_path}') {columns} WHERE {condition}"
        assert db.execute(query).fetchall() == [(5, 99)], query


def test_a_column_of_nulls_has_no_say_in_the_type(cluster, db, tmp_path):
    nulls = pa.nulls(1, pa.float64())
    write(tmp_path / "a.parquet", id=[1], big=nulls, day=nulls, word=nulls, never=nulls)
    write(tmp_path / "b.parquet", id=[2], big=[2**53 + 1], day=[NOON.date()], word=["w"], never=nulls)
    assert '"never" double precision' in load(cluster, "sparse", tmp_path, "--create").stdout
    for source in "sparse", f"read_parquet('{tmp_path}')":
        found = db.execute(f"SELECT big, day, word FROM {source} ORDER BY id").fetchall()
        assert found == [(None, None, None), (2**53 + 1, NOON.date(), "w")]


@pytest.mark.parametrize(
    ("seen", "hidden", "pattern"),
    [
        ("a.csv", "_b.csv", ""),
        ("a.json", "_b.json", ""),
        ("a.csv", "_late/b.csv", "**/*.csv"),
        ("x/a.csv", ".late/b.csv", "*/*.csv"),
        ("a.txt", "_b.txt", ""),
    ],
)
def test_no_statement_passes_over_a_file_in_silence(cluster, db, tmp_path, seen, hidden, pattern):
    form, said = "json" if seen.endswith("json") else "csv", []
    db.add_notice_handler(lambda notice: said.append(notice.message_primary))
    db.execute("DROP TABLE IF EXISTS t; CREATE TABLE t (id int)")
    for name in seen, "_SUCCESS", "_manifest.json", ".a.csv.crc":
        write(tmp_path / name, id=[1])
    query = f"SELECT id FROM read_{form}('{tmp_path}/{pattern}')"
    db.execute(query)
    assert said == []
    write(tmp_path / hidden, id=[2])
    db.execute(f"COPY t FROM '{tmp_path}/{pattern}' (FORMAT {form})")
    db.execute(query, prepare=True)
    assert len(said) == 2 and all(f"passed over {tmp_path}/{hidden.split('/')[0]}" in text for text in said)
    # Flight has no warnings.
    address, login = f"grpc://{cluster.nodes[0]['flight']}", {"username": db.info.user, "password": db.info.password}
    with dbapi.connect(address, db_kwargs=login, autocommit=True) as flight, flight.cursor() as cursor:
        with pytest.raises(dbapi.Error, match="would pass over"):
            cursor.execute(query)
        cursor.execute(query.replace("')", "', skip_hidden => true)"))
        assert cursor.fetchall() == [(1,)]


@pytest.mark.parametrize(
    "lines",
    [
        "a,10|b,20|c,30|Total,60",
        'a,10|b,20|c,30|"Total; all",60|Notes,|One,|Two,|Three,|Four,',
        "Total,60|a,10|b,20|c,30",
        "a,10|b,20|North total,30|c,30|South total,30|Grand Total,60|",
        "a,10|b,20|c,30|TOTAL 2024:,60|Printed on Monday,",
        pytest.param("a,0|" * 20_000 + "b,60|Summe,60", id="long"),
    ],
)
def test_a_row_of_totals_is_neither_counted_nor_dropped_unasked(cluster, db, tmp_path, lines):
    path = tmp_path / "report.csv"
    path.write_text("id,amount\n" + lines.replace("|", "\n") + "\n")
    assert "--totals skip" in load(cluster, "t", path, "--create", "--dry-run").stderr
    everything = sum(int(line.partition(",")[2] or 0) for line in lines.split("|"))
    for options, expected in ({}, None), ({"totals": "skip"}, "60"), ({"totals": "keep"}, str(everything)):
        found = outcomes(cluster, db, path, "csv", "id text, amount int", "(sum(amount) OVER ())", options)
        assert_all({way: sums and sums[0] for way, sums in found.items()}, expected, options)


@pytest.mark.parametrize(
    ("lines", "expected"),
    [
        ("a,1,10|Total,1,25|b,1,40|Total 2024,,75", 75),
        ("a,2,5|b,3,4|Food total,5,9|c,1,2|Paste Total,1,6|d,2,3|Care total,4,11", 20),
        ("a,1,10400|b,1,20400|Total,,30801", 30800),
        ("a,1,10|b,1,20|Paste Total,2,7|c,1,5|Total 2024,5,42", None),
        ("North,,30|a,,10|b,,20|Grand Total,,30", None),
        ("a,,10|b,,20|,,30|Total,,60", 60),
        pytest.param("a,1,7|b,2,8|Total Oil,3,9|" + "c,4,100|" * 500 + "Total,,50024", None, id="a long list of firms"),
        pytest.param(
            "a,1,9000|A total,1,9000|" + "b,1,9|" * 400 + "B total,400,3600|Total,401,12600", None, id="groups"
        ),
        ("North total,,30|a,,10|b,,20|South total,,12|c,,5|d,,7", None),
    ],
)
def test_totals_are_skipped_only_if_all_of_them_add_up(db, tmp_path, lines, expected):
    (tmp_path / "a.csv").write_text("name,n,amount\n" + lines.replace("|", "\n"))
    with contextlib.nullcontext() if expected else pytest.raises(psycopg.DataError, match="may or may not be a total"):
        found = db.execute(f"SELECT sum(amount) FROM read_csv('{tmp_path}', totals => 'skip')").fetchone()
        assert found == (expected,)


def test_a_file_that_its_folder_rules_out_need_not_be_readable(db, tmp_path):
    for day in range(10):
        write(tmp_path / f"day={day}" / "a.csv", id=[day])
    (tmp_path / "day=4" / "begun.csv.gz").write_bytes(b"\x1f\x8b\x08")
    assert db.execute(f"SELECT id FROM read_csv('{tmp_path}') WHERE day = 3").fetchall() == [(3,)]


def test_a_firm_may_be_called_total(cluster, db, tmp_path):
    path = write(tmp_path / "oil.csv", id=["Esso", "Shell", "Total"], amount=[10, 20, 25])
    found = outcomes(cluster, db, path, "csv", "id text, amount int", "amount", {})
    assert_all(found, ["10", "20", "25"], path)
    assert_all(outcomes(cluster, db, path, "csv", "id text, amount int", "amount", {"totals": "skip"}), None, path)


@pytest.mark.parametrize(
    ("name", "rows"),
    [
        ("a.csv", [("a", "10"), ("b", "20"), ("Total", "30")]),
        ("a.csv", [("kg", "EUR"), ("1", "2"), ("3", "4")]),
        ("a.csv", [("a", "b"), (None, None), (" ", None)]),
        ("a.tsv", [(None, "a\nb\tc"), ("d", "e")]),
    ],
)
def test_an_export_loads_back_without_an_option(cluster, db, tmp_path, name, rows):
    try:
        os.setxattr(tmp_path, "user.probe", b"")
    except OSError:
        if None in itertools.chain(*rows):
            pytest.skip("this file system has no extended attributes")
    db.execute("DROP TABLE IF EXISTS t; CREATE TABLE t (a text, b text)")
    values = ", ".join(["(%s, %s)"] * len(rows))
    psycopg.ClientCursor(db).execute(
        f"COPY (SELECT * FROM (VALUES {values}) v (a, b)) TO '{tmp_path}/{name}'", list(itertools.chain(*rows))
    )
    db.execute(f"COPY t FROM '{tmp_path}/{name}'")
    assert sorted(db.execute("TABLE t"), key=repr) == sorted(rows, key=repr)
    assert load(cluster, "t", tmp_path / name, "--create", "--dry-run").returncode == 0
    with (tmp_path / name).open("a") as saved_again:
        saved_again.write(",\n" if name.endswith("csv") else "\t\n")
    assert "ay --" in load(cluster, "t", tmp_path / name).stderr


@pytest.mark.parametrize("use_dictionary", [False, True])
def test_a_json_column_of_parquet_is_read_if_it_is_utf8(cluster, db, tmp_path, use_dictionary):
    path, table = tmp_path / "a.parquet", pa.table({"id": [1], "x": pa.array(['{"a": "qqq"}'], pa.json_())})
    pq.write_table(table, path, use_dictionary=use_dictionary, compression="none")
    for ty in "text", "json", "jsonb":
        assert_all(outcomes(cluster, db, path, "parquet", f"id int, x {ty}", "x", {}), ['{"a": "qqq"}'], ty)
    path.write_bytes(path.read_bytes().replace(b"qqq", b"q\xffq"))
    with pytest.raises(psycopg.DataError, match=r"UTF-?8"):
        db.execute(f"SELECT x FROM read_parquet('{path}')")


def test_a_default_that_draws_from_its_own_table_is_applied(cluster, db, tmp_path):
    db.execute("CREATE TABLE u (k int, s serial, v int); ALTER TABLE u ALTER v SET DEFAULT nextval('u_s_seq')")
    load(cluster, "u", write(tmp_path / "a.csv", k=[1]))
    assert db.execute("SELECT s + v FROM u").fetchall() == [(3,)]


def test_a_row_of_units_makes_no_text_of_numbers_unasked(db, tmp_path):
    def read(options=""):
        return db.execute(f"SELECT count(*), max(mass) FROM read_csv('{tmp_path}'{options})").fetchone()

    write(tmp_path / "a.csv", part=["", "nut", "bolt"], mass=["kg", 9, 10], size=["[µm]", 1, 2])
    with pytest.raises(psycopg.DataError, match=r"line 2 .* UNITS skip"):
        read()
    assert (read(", units => 'skip'"), read(", units => 'keep'")) == ((2, 10), (3, "kg"))
    write(tmp_path / "a.csv", part=["pin", "nut"], mass=["kg", 9], size=[3, 1])
    assert read() == read(", units => 'skip'") == (2, "kg")
    write(tmp_path / "a.csv", part=["pin", "nut"], mass=[None, 9])
    assert read(", units => 'skip'") == (2, 9)
    write(tmp_path / "a.csv", part=["", "nut"], mass=["stone", 9])
    with pytest.raises(psycopg.DataError, match="may be units or data"):
        read(", units => 'skip'")


@pytest.mark.parametrize(
    ("option", "lines"),
    [
        ("--skip 1", "*Staff list,March|name,city|ann,Oslo"),
        ("--skip 1", "*Sales report,2024-03-01|shop,takings|a,10|b,25"),
        ("--skip 1", "*Who,Who,What,What|first,last,apples,pears|a,b,1,2"),
        ("--skip 1", "*Bericht;Nord;Entwurf|Filiale;Tag;Umsatz|a;2024-03-01;10"),
        ("--skip 1", "*Takings of March|amount|10|25"),
        ("--skip 3", "*Report:,Sales|*Printed:,2024-03-01|*|store,amount|a,10|b,25"),
        ("--totals skip", "store,amount|a,10|b,20|*,30"),
        ("--totals skip", "day,n,hours|2024-03-01,4,1.5|2024-03-02,-9,2.5|*,-5,4.0"),
        ("--totals skip", "id,amount|1,10.25|2,20.50|*,30.75"),
        ("--totals skip", "store,amount|a,10|b,20|*North total,30|c,5|d,7|*South total,12|*,42"),
        pytest.param("--totals skip", "store,amount|" + "a,2|" * 20_000 + "*,40000", id="long"),
        ("--units skip", "at,mass|*UTC,kg|2024-03-01 10:00,9|2024-03-01 11:00,10"),
        ("--units skip", "buoy,at,lat,salt|*,UTC,degrees_north,PSU|a,2024-03-01T10:00:00Z,9.5,35"),
        ("--units skip", "probe,day,clock,flow|*-,yyyy-mm-dd,hh:mm,m3/s|a,2024-03-01,10:00,9"),
    ],
)
def test_a_line_that_is_no_data_is_refused_with_the_option_that_leaves_it_out(cluster, db, tmp_path, option, lines):
    def loaded(kept, *options):
        db.execute("DROP TABLE IF EXISTS t")
        (tmp_path / "a.csv").write_text("".join(line.removeprefix("*") + "\n" for line in kept))
        done = load(cluster, "t", tmp_path, "--create", *options)
        rows = "SELECT *, (SELECT * FROM shardline.definition_of('t')) FROM t ORDER BY 1"
        return done.stderr if done.returncode else db.execute(rows).fetchall()

    clean = [line for line in lines.split("|") if not line.startswith("*")]
    assert option in loaded(lines.split("|"))
    expected = loaded(clean)
    assert len(expected) == len(clean) - 1 and loaded(lines.split("|"), *option.split()) == expected


@pytest.mark.parametrize(
    "lines", ["n,a,10|n,b,20|n,,30|s,c,5|s,d,7|s,,12|,,42", "n,a,10|n,b,20|,,30|s,c,5|s,d,7|,,12|,,42"]
)
def test_subtotals_without_labels_are_refused(db, tmp_path, lines):
    (tmp_path / "a.csv").write_text("region,store,amount\n" + lines.replace("|", "\n"))
    for options in "", ", totals => 'skip'":
        with pytest.raises(psycopg.DataError, match="line 8: the row without a label"):
            db.execute(f"SELECT sum(amount) FROM read_csv('{tmp_path}'{options})")


@pytest.mark.parametrize(
    "lines",
    [
        "id,name|1,a|2,b|3,",
        "id,name|10,a|20,b|30,",
        "name,id|a,1|b,2|,3",
        "store,amount|a,10|b,20|,31",
        "store,amount|a,10|,20|,30",
        "name,flag|a,0|b,1|c,0|,1",
        "who,points,bonus|ann,N/A,unknown|bob,3,4",
        "name,score|ann,absent|bob,3|cy,4",
        "part,size|shirt,XL|shoe,42",
        "en,de|name,Name|city,Stadt|day,Tag",
        "first,second|ann,Kansas City|bob,Oslo",
        "region,2023,2024|north,1,2",
        "grade|A|1|2",
        "id,parent,budget|1,,100|2,1,50|3,1,30|4,1,20",
        "parent,id,budget|9,2,50|9,3,30|9,5,20|,9,100",
        "id,coupon,amount|1001,A,100|1002,A,150|1003,B,50|1004,,300",
        "Origin,Destination|Boston,Denver|Kansas City,Mexico City|Paris,Rome",
        "runner,heat_1,heat_2|ann,DNF,DNS|bob,11,12",
        "zone,offset|UTC,0|CET,1",
        "code,amount|A123,|456,7",
    ],
)
def test_data_that_resembles_such_a_line_needs_no_option(db, tmp_path, lines):
    (tmp_path / "a.csv").write_text(lines.replace("|", "\n"))
    assert len(db.execute(f"SELECT * FROM read_csv('{tmp_path}')").fetchall()) == lines.count("|")


@pytest.mark.xfail(strict=True, reason="a known bug: clean files have the same shapes")
@pytest.mark.parametrize("lines", ["Crew,March|who,port|ann,Oslo", "store,amount|a,10|b,20|,30|c,5|d,7|,12"])
def test_a_title_or_a_total_that_looks_like_data_is_noticed(cluster, tmp_path, lines):
    (tmp_path / "a.csv").write_text(lines.replace("|", "\n"))
    assert load(cluster, "t", tmp_path, "--create", "--dry-run").stderr


def test_a_period_of_pandas_is_not_taken_for_a_number(cluster, db, tmp_path):
    marks = {"ARROW:extension:name": "pandas.period", "ARROW:extension:metadata": '{"freq": "M"}'}
    schema = pa.schema([pa.field("span", pa.int64(), metadata=marks)])
    pq.write_table(pa.table({"span": [648]}, schema), tmp_path / "a.parquet")
    with pytest.raises(psycopg.Error, match="column span: a pandas Period"):
        db.execute(f"SELECT * FROM read_parquet('{tmp_path}/a.parquet')")


def test_a_decimal_of_76_digits_is_a_plain_numeric(cluster, db, tmp_path):
    values = [Decimal("-" + "9" * 38 + "." + "9" * 38), Decimal("7.25"), None]
    pq.write_table(pa.table({"x": pa.array(values, pa.decimal256(76, 38))}), tmp_path / "a.parquet")
    source = f"read_parquet('{tmp_path}/a.parquet')"
    assert db.execute(f"SELECT x FROM {source} ORDER BY x").fetchall() == [(value,) for value in values]
    assert db.execute(f"SELECT count(*) FROM {source} WHERE x = 7.25").fetchone() == (1,)
