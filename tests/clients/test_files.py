"""`shardline load`, `export`, `backup` and `restore` with other programs' files, with S3 and with TLS."""

import contextlib
import datetime as dt
import gzip
import http.client
import http.server
import os
import pty
import subprocess
import sys
import threading
import uuid
from decimal import Decimal

import boto3
import deltalake
import duckdb
import pandas
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import BINARY
from moto.server import ThreadedMotoServer
from pyiceberg.catalog import load_catalog


def shardline(cluster, *arguments, fails=False, **variables):
    variables = {**os.environ, "SHARDLINE_DSN": cluster.dsn, **variables}
    done = subprocess.run([BINARY, *arguments], env=variables, capture_output=True, text=True)
    assert (done.returncode != 0) == fails, done.stderr
    return done.stderr


def rows(cluster, sql):
    with psycopg.connect(cluster.dsn) as connection:
        cursor = connection.execute(sql)
        return cursor.fetchall() if cursor.description else None


@pytest.fixture(scope="module")
def s3():
    """A client, and the variables that lead to the same server."""
    server = ThreadedMotoServer(ip_address="127.0.0.1", port=0, verbose=False)
    server.start()
    url = "http://%s:%d" % server.get_host_and_port()
    client = boto3.client("s3", "us-east-1", endpoint_url=url, aws_access_key_id="k", aws_secret_access_key="s")
    client.create_bucket(Bucket="lake")
    yield client, {"AWS_ENDPOINT_URL": url, "AWS_ACCESS_KEY_ID": "k", "AWS_SECRET_ACCESS_KEY": "s"}
    server.stop()


@contextlib.contextmanager
def gateway(aws, answer):
    """Gives variables that lead to S3 through `answer(request, send)`. That returns what `send` does, or a status and a body."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def send(self, parameters=""):
            with contextlib.closing(http.client.HTTPConnection(aws["AWS_ENDPOINT_URL"].removeprefix("http://"))) as server:
                server.request(self.command, self.path + parameters, self.body, dict(self.headers))
                response = server.getresponse()
                return response.status, response.read(), *response.getheaders()

        def do_GET(self):
            self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            status, body, *headers = answer(self, self.send)
            self.send_response(status)
            for header in headers:
                self.send_header(*header)
            self.end_headers()
            self.wfile.write(body)

        do_HEAD = do_PUT = do_POST = do_DELETE = do_GET

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield {**aws, "AWS_ENDPOINT_URL": f"http://127.0.0.1:{server.server_port}"}
        finally:
            server.shutdown()


def test_computed_numerics_are_exported_as_decimals_or_not_at_all(cluster, tmp_path):
    query = """SELECT sum(g * 0.5) AS total, round(avg(g), 1) AS rounded, sum(g) / 9.0 AS ratio
        FROM generate_series(1, 3) g"""
    shardline(cluster, "export", query, tmp_path / "a.parquet")
    table = pq.read_table(tmp_path / "a.parquet")
    assert table.schema.types == [pa.decimal128(38, scale) for scale in [1, 1, 24]]
    assert list(table.to_pylist()[0].values()) == [3, 2, Decimal("0.66666666666666666667")]
    shardline(cluster, "export", query, tmp_path / "a.csv")
    assert (tmp_path / "a.csv").read_text().splitlines()[1] == "3.0,2.0,0.66666666666666666667"
    tiny = "SELECT g / 3e12 FROM generate_series(1, 3) g"
    shardline(cluster, "export", f"SELECT tiny, 1e15 / 3 AS huge FROM ({tiny} LIMIT 1) q (tiny)", tmp_path / "c.parquet")
    assert pq.read_table(tmp_path / "c.parquet").to_pylist() == [
        {"tiny": Decimal("3.3333333333333333333e-13"), "huge": Decimal("333333333333333.3333")}
    ]
    both = f"{tiny} UNION ALL SELECT 1e15 / 3"
    assert "does not fit" in shardline(cluster, "export", both, tmp_path / "b.parquet", fails=True)
    assert not (tmp_path / "b.parquet").exists()


def test_duckdb_and_pyarrow_read_an_export(cluster, tmp_path):
    key = uuid.uuid4()
    query = f"""SELECT 1::smallint AS s, 2::bigint AS l, 1.50::numeric(9,2) AS n, 0.1::float8 AS d, 'é'::varchar(3) AS v,
        '\\x00'::bytea AS y, date '2024-02-29' AS day, timestamp '2024-02-29 01:02:03.000004' AS at, true AS b,
        '{key}'::uuid AS u, interval '1 mon -2 days' AS span, NULL::integer AS nothing,
        timestamptz '2024-02-29 12:00+02' AS instant"""
    shardline(cluster, "export", query, tmp_path / "a.parquet")
    expected = [1, 2, Decimal("1.50"), 0.1, "é", b"\0", dt.date(2024, 2, 29), dt.datetime(2024, 2, 29, 1, 2, 3, 4)]
    expected += [True, key, "1 mon -2 days", None]
    instant = dt.datetime(2024, 2, 29, 10, tzinfo=dt.timezone.utc)
    assert list(pq.read_table(tmp_path / "a.parquet").to_pylist()[0].values()) == [*expected, instant]
    sql = f"SELECT * EXCLUDE instant, typeof(instant), epoch(instant) FROM '{tmp_path}/a.parquet'"
    assert duckdb.sql(sql).fetchall() == [(*expected, "TIMESTAMP WITH TIME ZONE", instant.timestamp())]


@pytest.mark.parametrize("codec", ["snappy", "gzip", "brotli", "zstd", "lz4"])
def test_pyarrows_parquet_is_loaded(cluster, tmp_path, codec):
    table = pa.table({
        "id": pa.array(range(3), pa.uint64()),
        "kind": pa.array(["a", None, "a"]).dictionary_encode(),
        "at": pa.array([dt.datetime(9999, 12, 31), dt.datetime(1, 1, 1), None], pa.timestamp("us")),
        "took": pa.array([dt.timedelta(seconds=90)] * 3, pa.duration("s")),
        "nothing": pa.nulls(3),
    })
    pq.write_table(table, tmp_path / "a.parquet", row_group_size=2, compression=codec, use_deprecated_int96_timestamps=True)
    shardline(cluster, "load", codec, tmp_path, "--create")
    assert rows(cluster, f"SELECT * FROM {codec} ORDER BY id") == [tuple(row.values()) for row in table.to_pylist()]


def test_a_plain_numeric_that_an_older_build_wrote_gains_no_zeros(cluster, tmp_path):
    schema = pa.schema([pa.field("n", pa.decimal128(38, 18), metadata={"shardline.type": "numeric"})])
    pq.write_table(pa.table([[Decimal("1.5"), Decimal(100), None]], schema), tmp_path / "a.parquet")
    shardline(cluster, "load", "older", tmp_path / "a.parquet", "--create")
    assert rows(cluster, "SELECT n::text FROM older ORDER BY older.n") == [("1.5",), ("100",), (None,)]


def test_duckdbs_parquet_is_loaded_or_refused(cluster, tmp_path):
    duckdb.sql(f"COPY (SELECT i, uuid() AS u, (i / 8)::decimal(9,3) AS n FROM range(5) t(i)) TO '{tmp_path}/a.parquet'")
    shardline(cluster, "load", "ducks", tmp_path / "a.parquet", "--create")
    assert rows(cluster, "SELECT * FROM ducks ORDER BY i") == duckdb.sql(f"FROM '{tmp_path}/a.parquet'").fetchall()
    for value in ["INTERVAL 1 MONTH", "[INTERVAL 1 MONTH]"]:
        duckdb.sql(f"COPY (SELECT {value} AS odd) TO '{tmp_path}/b.parquet'")
        assert "column odd" in shardline(cluster, "load", "odd", tmp_path / "b.parquet", "--create", fails=True)


def test_gzip_is_read_to_its_end_or_refused(cluster, tmp_path):
    packed = gzip.compress(b"id\n1\n") + gzip.compress(b"2\n" * 1000)
    (tmp_path / "a.csv.gz").write_bytes(packed)
    shardline(cluster, "load", "packed", tmp_path / "a.csv.gz", "--create")
    (tmp_path / "a.csv.gz").write_bytes(packed[:-10])
    assert "a.csv.gz" in shardline(cluster, "load", "packed", tmp_path / "a.csv.gz", fails=True)
    assert rows(cluster, "SELECT sum(id) FROM packed") == [(2001,)]


def test_a_terminal_is_shown_progress(cluster, tmp_path):
    (tmp_path / "a.csv").write_text("id\n" + "1\n" * 500_000)
    ours, theirs = pty.openpty()
    command = [BINARY, "load", "shown", tmp_path, "--create", "--dsn", cluster.dsn]
    subprocess.run(command, stderr=theirs, env={"TERM": "xterm"}, check=True)
    os.write(theirs, b"end")
    shown = b""
    while not shown.endswith(b"end"):
        shown += os.read(ours, 1 << 16)
    assert b"loading shown" in shown


def test_all_four_commands_use_s3(start_cluster, s3):
    (client, aws), old, new = s3, start_cluster(), start_cluster(nodes=2)
    # Large enough for several requests to read each file, and for an upload in parts.
    for part in range(2):
        lines = "".join(f"{part * 100_000 + n},x{os.urandom(80).hex()}\n" for n in range(100_000))
        client.put_object(Bucket="lake", Key=f"in/day {part}.csv", Body=f"id,noise\n{lines}")
    client.put_object(Bucket="lake", Key="in/", Body="")
    client.put_object(Bucket="lake", Key="inner/other.csv", Body="id,noise\n-1,a\n")
    sums = "SELECT count(*), sum(id), min(noise), max(noise) FROM "

    shardline(old, "load", "t", "s3://lake/in", "--create", **aws)
    assert rows(old, sums + "t")[0][:2] == (200_000, sum(range(200_000)))
    shardline(old, "export", "t", "s3://lake/t.parquet", **aws)
    assert pq.read_table(pa.BufferReader(client.get_object(Bucket="lake", Key="t.parquet")["Body"].read())).num_rows == 200_000
    shardline(old, "load", "again", "s3://lake/t.parquet", "--create", **aws)
    shardline(old, "backup", "s3://lake/backup", **aws)
    shardline(new, "restore", "s3://lake/backup", **aws)
    assert rows(new, sums + "t") == rows(new, sums + "again") == rows(old, sums + "t")

    assert "is not empty" in shardline(old, "backup", "s3://lake/backup", fails=True, **aws)
    assert "no files" in shardline(old, "load", "t", "s3://lake/absent", fails=True, **aws)
    client.delete_object(Bucket="lake", Key="backup/0001-t/part-00001.parquet")
    assert "is missing" in shardline(new, "restore", "s3://lake/backup", "--check", fails=True, **aws)


def load_as_advised(cluster, table, complaint, folder, **variables):
    """Runs the script with which a refusal ends, and loads what it wrote."""
    script = complaint.split("<<'END'\n")[1].removesuffix("END\n")
    subprocess.run([sys.executable, "-c", script], cwd=folder, env={**os.environ, **variables}, check=True)
    shardline(cluster, "load", table, folder / "rows.parquet", "--create")
    return rows(cluster, f"SELECT id, name FROM {table} ORDER BY id")


def test_a_delta_table_is_refused_with_advice_that_works(cluster, s3, tmp_path):
    (client, aws), path = s3, tmp_path / "delta"
    deltalake.write_deltalake(path, pa.table({"id": [1, 2, 3], "name": ["a", "b", "c"]}))
    deltalake.DeltaTable(path).update(predicate="id = 1", new_values={"name": "new"})
    deltalake.DeltaTable(path).delete("id = 2")
    complaint = shardline(cluster, "load", "delta", path, "--create", fails=True)
    assert load_as_advised(cluster, "delta", complaint, tmp_path) == [(1, "new"), (3, "c")]

    for file in filter(os.path.isfile, path.rglob("*")):
        client.upload_file(str(file), "lake", f"tables/delta/{file.relative_to(path)}")
    for source in "tables", "tables/delta", f"tables/delta/{next(path.glob('*.parquet')).name}":
        complaint = shardline(cluster, "load", "far", f"s3://lake/{source}", "--create", fails=True, **aws)
        assert "s3://lake/tables/delta is a Delta Lake table" in complaint
    (tmp_path / "far").mkdir()
    variables = {**aws, "AWS_ALLOW_HTTP": "true", "AWS_REGION": "us-east-1"}
    assert load_as_advised(cluster, "far", complaint, tmp_path / "far", **variables) == [(1, "new"), (3, "c")]


def test_an_iceberg_table_is_refused_with_advice_that_works(cluster, tmp_path):
    uri, batch = f"sqlite:///{tmp_path}/catalog.db", pa.table({"id": [1, 2, 3], "name": ["a", "b", "c"]})
    catalog = load_catalog("lake", uri=uri, warehouse=f"file://{tmp_path}/lake")
    catalog.create_namespace("shop")
    table = catalog.create_table("shop.sales", batch.schema)
    table.append(batch)
    table.delete("id = 2")
    path = table.location().removeprefix("file://")
    for source in tmp_path / "lake", path, f"{path}/data":
        complaint = shardline(cluster, "load", "iceberg", source, "--create", fails=True)
        assert f"{path} is an Iceberg table" in complaint
    complaint = complaint.replace("CATALOG", "lake").replace("SCHEMA.TABLE", "shop.sales")
    loaded = load_as_advised(cluster, "iceberg", complaint, tmp_path, PYICEBERG_CATALOG__LAKE__URI=uri)
    assert loaded == [(1, "a"), (3, "c")]


def test_an_iceberg_table_is_known_by_its_files_when_they_lie_far_from_its_log(cluster, tmp_path):
    uri, batch = f"sqlite:///{tmp_path}/catalog.db", pa.table({"id": [1, 2, 3], "name": ["a", "b", "c"]})
    catalog = load_catalog("lake", uri=uri, warehouse=f"file://{tmp_path}/lake")
    catalog.create_namespace("shop")
    table = catalog.create_table("shop.sales", batch.schema, properties={"write.data.path": f"file://{tmp_path}/far"})
    table.append(batch)
    table.delete("id = 2")
    complaint = shardline(cluster, "load", "outside", tmp_path / "far", "--create", fails=True)
    complaint = complaint.replace("CATALOG", "lake").replace("SCHEMA.TABLE", "shop.sales")
    loaded = load_as_advised(cluster, "outside", complaint, tmp_path, PYICEBERG_CATALOG__LAKE__URI=uri)
    assert loaded == [(1, "a"), (3, "c")]
    shardline(cluster, "load", "outside", tmp_path / "far", "--truncate", "--plain-files")
    assert rows(cluster, "SELECT count(*) FROM outside") == [(5,)]


def test_a_delta_table_whose_log_may_not_be_listed_is_refused(cluster, s3, tmp_path):
    (client, aws), path = s3, tmp_path / "delta"
    deltalake.write_deltalake(path, pa.table({"id": [1, 2]}))
    deltalake.DeltaTable(path).delete("id = 2")
    names = [f"guarded/{file.name}" for file in path.glob("*.parquet")]
    for name in [*names, "guarded/sales.parquet"]:
        client.upload_file(str(next(path.glob("*.parquet"))), "lake", name)

    with gateway(aws, lambda request, send: (403, b"") if "list-type" in request.path else send()) as guarded:
        load = ["load", "guarded", *(f"s3://lake/{name}" for name in names), "--create"]
        assert "may not list s3://lake/guarded to see" in shardline(cluster, *load, fails=True, **guarded)
        shardline(cluster, *load, "--plain-files", **guarded)
        shardline(cluster, "load", "guarded", "s3://lake/guarded/sales.parquet", **guarded)


@pytest.mark.parametrize("flaw", ["error", "no_token"])
def test_a_page_that_is_no_listing_does_not_end_one(cluster, s3, flaw):
    (client, aws), table, asked = s3, f"paged_{flaw}", []
    for n in range(5):
        client.put_object(Bucket="lake", Key=f"{table}/{n}.csv", Body=f"id\n{n}\n")
    body = {
        "error": b"<Error><Code>InternalError</Code></Error>",
        "no_token": b"<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>",
    }[flaw]

    def answer(request, send):
        if "continuation-token" in request.path or "start-after" in request.path:
            asked.append(request.path)
            if len(asked) % 3:
                return 200, body
        return send("&max-keys=2" if "list-type" in request.path else "")

    with gateway(aws, answer) as paged:
        shardline(cluster, "load", table, f"s3://lake/{table}", "--create", **paged)
    assert rows(cluster, f"SELECT id FROM {table} ORDER BY id") == [(n,) for n in range(5)]


def test_a_log_whose_listing_never_comes_is_not_taken_to_be_absent(cluster, s3):
    client, aws = s3
    client.put_object(Bucket="lake", Key="unanswered/a.csv", Body="id\n1\n")
    with gateway(aws, lambda request, send: (200, b"<Error/>") if "_delta_log" in request.path else send()) as broken:
        load = ["load", "unanswered", "s3://lake/unanswered/a.csv", "--create"]
        assert "cannot tell whether" in shardline(cluster, *load, fails=True, **broken)


def test_a_backup_knows_its_own_objects_when_answers_are_lost(start_cluster, s3):
    (client, aws), alone, seen = s3, start_cluster(nodes=1), set()
    rows(alone, "CREATE TABLE t AS SELECT 1 AS n")

    def answer(request, send):
        if "rival" in request.path and request.command == "PUT":
            client.put_object(Bucket="lake", Key=request.path.removeprefix("/lake/"), Body=request.body)
        outcome = send()
        is_lost = request.command == "PUT" and request.path not in seen
        seen.add(request.path)
        return (500, b"") if is_lost else outcome

    with gateway(aws, answer) as lossy:
        shardline(alone, "backup", "s3://lake/lossy", **lossy)
        assert "exists already" in shardline(alone, "backup", "s3://lake/rival", fails=True, **lossy)
    shardline(alone, "restore", "s3://lake/lossy", "--check", **aws)
    client.head_object(Bucket="lake", Key="rival/0001-t/part-00001.parquet")


def test_parquet_that_would_lose_rows_or_a_column_is_refused(cluster, tmp_path):
    rows(cluster, "CREATE TABLE whole (id bigint, n bigint)")
    path = tmp_path / "a.parquet"

    def written(table, **options):
        pq.write_table(pa.table(table), path, **options)
        return path.read_bytes()

    for options in {}, {"write_page_index": True}:
        path.write_bytes(written({"id": [1, 2, 3]}, **options) + written({"id": [4, 5, 6]}, **options))
        assert "joined end to end" in shardline(cluster, "load", "whole", path, fails=True)
    frame = pandas.DataFrame({"n": [7, 8]}, index=pandas.RangeIndex(10, 12, name="id"))
    frame.to_parquet(path)
    assert 'its index "id"' in shardline(cluster, "load", "whole", path, fails=True)
    frame.to_parquet(path, index=True)
    frame[:0].to_parquet(tmp_path / "empty.parquet")
    shardline(cluster, "load", "whole", tmp_path)
    assert rows(cluster, "SELECT * FROM whole ORDER BY id") == [(10, 7), (11, 8)]


def test_dictionaries_of_any_type_are_loaded(cluster, tmp_path):
    # Each of these reads as a length and that many bytes, too.
    codes = pa.array([b"\1\0\0\0a\1\0\0", b"\0b\0\0\0\0\0\0"], pa.binary(8))
    prices = pa.array([Decimal("1.5"), None], pa.decimal128(5, 1))
    table = pa.table({"id": [1, 2], "code": codes.dictionary_encode(), "price": prices.dictionary_encode()})
    pq.write_table(table, tmp_path / "a.parquet")
    shardline(cluster, "load", "coded", tmp_path, "--create")
    assert rows(cluster, "SELECT * FROM coded ORDER BY id") == [tuple(row.values()) for row in table.to_pylist()]


def test_passwords_rights_and_certificates_are_checked(start_cluster, tmp_path):
    def certificate(name):
        subject = "-subj /CN=node -addext subjectAltName=DNS:node -addext basicConstraints=CA:FALSE"
        command = f"openssl req -x509 -newkey rsa:2048 -nodes -keyout {name}.key -out {name}.pem {subject}"
        subprocess.run(command.split(), cwd=tmp_path, check=True, capture_output=True)
        return tmp_path / f"{name}.pem"

    ours, other = certificate("node"), certificate("other")
    cluster = start_cluster("--tls-cert", ours, "--tls-key", tmp_path / "node.key", nodes=1)
    rows(cluster, "CREATE TABLE t (id integer); CREATE USER ann PASSWORD 'a:b' RIGHTS read")
    (tmp_path / "a.csv").write_text("id\n1\n")
    (tmp_path / "pgpass").write_text("*:*:*:bob:no\nnode:*:*:ann:a\\:b\n")
    address, port = cluster.nodes[0]["sql"].split(":")
    dsn = f"host=node hostaddr={address} port={port} user=ann sslmode=verify-full channel_binding=require"
    ann = {"SHARDLINE_DSN": dsn, "PGPASSFILE": tmp_path / "pgpass"}

    shardline(cluster, "backup", tmp_path / "saved", "--ca", ours, **ann)
    assert "42501" in shardline(cluster, "load", "t", tmp_path / "a.csv", "--ca", ours, fails=True, **ann)
    backup = ["backup", tmp_path / "never"]
    assert "certificate" in shardline(cluster, *backup, "--ca", other, fails=True, **ann)
    assert "certificate" in shardline(cluster, *backup, fails=True, **ann)
    assert "28P01" in shardline(cluster, *backup, "--ca", ours, fails=True, PGPASSWORD="wrong", **ann)


def write_foreign(path, columns, footer=(), **options):
    """Writes Parquet without Arrow's schema, as other libraries do."""
    table = pa.table(columns)
    with pq.ParquetWriter(path, table.schema, store_schema=False, **options) as writer:
        writer.write_table(table)
        writer.add_key_value_metadata(dict(footer))


def test_a_later_parquet_file_is_loaded_exactly_or_not_at_all(cluster, tmp_path):
    path, noon = tmp_path / "a.parquet", dt.datetime(2024, 3, 1, 12)
    cases = [
        ([Decimal("1.5")], [Decimal("1000.50")], [Decimal("19.99")]),
        ([Decimal("0.00000000000000001")], [0.1 + 0.2], [1e-18]),
        ([1], [3.0], [2.5]),
        ([0.5], [2**53], [2**53 + 1]),
        (pa.array([1], pa.float32()), [0.25], [1 / 3]),
        ([noon.date()], [noon.replace(hour=0)], [noon]),
        ([noon], pa.array([1000], pa.timestamp("ns")), pa.array([1001], pa.timestamp("ns"))),
        ([1], ["7"], ["007"]),
    ]
    for number, (first, kept, changed) in enumerate(cases):
        for values, options in (first, ["--create"]), (kept, ["--truncate"]):
            pq.write_table(pa.table({"x": values}), path)
            shardline(cluster, "load", f"later{number}", path, *options)
        for int96 in False, True:
            pq.write_table(pa.table({"x": changed}), path, use_deprecated_int96_timestamps=int96)
            complaint = shardline(cluster, "load", f"later{number}", path, fails=True)
            assert 'column "x"' in complaint and "--coerce" in complaint
        shardline(cluster, "load", f"later{number}", path, "--coerce")
    assert rows(cluster, "SELECT max(x) FROM later1") == [(Decimal("0.30000000000000004"),)]


def test_enums_and_unmarked_strings_are_text(cluster, tmp_path):
    path = tmp_path / "a.parquet"
    write_foreign(path, {"state": ["open"]})
    # pyarrow writes no enums, so the converted type and the logical type in its footer are replaced.
    path.write_bytes(path.read_bytes().replace(bytes([0x25, 0, 0x4C, 0x1C]), bytes([0x25, 8, 0x4C, 0x4C])))
    assert pq.ParquetFile(path).schema[0].logical_type.type == "ENUM"
    shardline(cluster, "load", "states", path, "--create")
    write_foreign(path, {"state": [b"shut"]})
    shardline(cluster, "load", "states", path)
    write_foreign(path, {"state": [b"\xff"]})
    shardline(cluster, "load", "states", path, fails=True)
    assert rows(cluster, "SELECT state FROM states ORDER BY 1") == [("open",), ("shut",)]


@pytest.mark.parametrize("int96", [False, True])
def test_sparks_legacy_calendar_is_undone(cluster, tmp_path, int96):
    def hybrid_day(date):
        if date >= dt.date(1582, 10, 15):
            return (date - dt.date(1970, 1, 1)).days
        in_year = date.replace(year=2000 + date.year % 4).timetuple().tm_yday
        return (date.year - 1) * 1461 // 4 + in_year - 719165

    dates = [dt.date(year, *day) for year in (1, *range(100, 2001, 100)) for day in ((1, 1), (2, 28), (3, 1))]
    dates = sorted([*dates, dt.date(1582, 10, 4), dt.date(1582, 10, 15)])
    path, table = tmp_path / "a.parquet", f"spark_{int96}"

    def write(day_number, **footer):
        days = [day_number(date) for date in dates]
        noons = pa.array([(24 * day + 12) * 3600 * 10**6 for day in days], pa.timestamp("us", "UTC"))
        footer = {f"org.apache.spark.{key}": value for key, value in footer.items()}
        columns = {"d": pa.array(days, pa.date32()), "t": noons}
        write_foreign(path, columns, footer, use_deprecated_int96_timestamps=int96)

    for day_number, marks in [
        (hybrid_day, {"legacyDateTime": "", "legacyINT96": ""}),
        (lambda date: (date - dt.date(1970, 1, 1)).days, {}),
    ]:
        write(day_number, version="3.5.1", timeZone="UTC", **marks)
        shardline(cluster, "load", table, path, "--create", "--time-zone", "Asia/Tokyo")
        loaded = rows(cluster, f"SELECT d::text, t::text FROM {table} ORDER BY 1")
        assert loaded == [(str(date), f"{date} 12:00:00+00") for date in dates]
        rows(cluster, f"DROP TABLE {table}")
    write(hybrid_day, version="2.4.8")
    assert "legacy calendar" in shardline(cluster, "load", table, path, "--create", fails=True)


def test_int96_of_an_unknown_writer_is_not_moved_to_a_zone_on_a_guess(cluster, tmp_path):
    path = tmp_path / "a.parquet"
    write_foreign(path, {"t": [dt.datetime(2024, 3, 1, 12)]}, use_deprecated_int96_timestamps=True)
    rows(cluster, "CREATE TABLE instants (t timestamptz)")
    assert "INT96" in shardline(cluster, "load", "instants", path, "--time-zone", "Asia/Tokyo", fails=True)
    shardline(cluster, "load", "instants", path)
    assert rows(cluster, "SELECT t::text FROM instants") == [("2024-03-01 12:00:00+00",)]


@pytest.mark.parametrize(("value", "stored"), [("x", b"x"), (dt.date(1970, 1, 8), 7)])
def test_a_column_of_an_unknown_logical_type_is_read_as_it_is_stored(cluster, tmp_path, value, stored):
    path = tmp_path / "a.parquet"
    pq.write_table(pa.table({"known": ["a"], "novel": [value]}), path, store_schema=False)
    written = path.read_bytes()
    # In Thrift's compact form, both annotations after the column's name give way to the logical type 2555.
    start, unknown = written.index(b"novel") + len("novel"), bytes.fromhex("6c 0c f627")
    footer_bytes = int.from_bytes(written[-8:-4], "little")
    assert start > len(written) - 8 - footer_bytes
    path.write_bytes(written[:start] + unknown + written[start + len(unknown) :])
    assert pq.read_table(path).to_pylist() == [{"known": "a", "novel": stored}]
    shardline(cluster, "load", "novelties", path, "--create")
    assert rows(cluster, "SELECT * FROM novelties") == [("a", stored)]
    rows(cluster, "DROP TABLE novelties")


def test_zstandard_may_begin_with_a_skippable_frame(cluster, tmp_path):
    skippable = bytes.fromhex("5e2a4d18 02000000 abcd")
    frames = [pa.compress(text, "zstd", asbytes=True) for text in (b"id\n1\n", b"2\n")]
    (tmp_path / "a.csv.zst").write_bytes(skippable + skippable.join(frames))
    shardline(cluster, "load", "framed", tmp_path, "--create")
    assert rows(cluster, "SELECT sum(id) FROM framed") == [(3,)]


def test_an_upload_in_parts_gets_its_name_at_its_end_and_only_if_that_is_free(cluster, s3):
    (client, aws), completed, named_early = s3, set(), []

    def answer(request, send):
        key = request.path.removeprefix("/lake/").split("?")[0]
        if request.command != "POST" or "uploadId" not in request.path or key in completed:
            return send()
        completed.add(key)
        named_early.extend(client.list_objects_v2(Bucket="lake", Prefix=key).get("Contents", []))
        if "raced" in key:
            client.put_object(Bucket="lake", Key=key, Body="theirs")
        send()
        return 500, b""

    export = ["export", "SELECT repeat('y', 999) AS y FROM generate_series(1, 11000)"]
    with gateway(aws, answer) as lossy:
        shardline(cluster, *export, "s3://lake/parts.csv", **lossy)
        assert "exists already" in shardline(cluster, *export, "s3://lake/raced.csv", fails=True, **lossy)
    sizes = [client.head_object(Bucket="lake", Key=key)["ContentLength"] for key in sorted(completed)]
    assert (named_early, sizes) == ([], [11_000_002, len("theirs")])


def test_the_start_of_an_upload_in_parts_is_repeated_if_its_answer_is_cut(cluster, s3):
    (client, aws), starts = s3, []

    def answer(request, send):
        status, body, *headers = send()
        if request.command == "POST" and "?uploads" in request.path:
            starts.append(request.path)
            body = body[: 20 if len(starts) == 1 else None]
        return status, body, *headers

    with gateway(aws, answer) as lossy:
        query = "SELECT repeat('y', 999) AS y FROM generate_series(1, 11000)"
        shardline(cluster, "export", query, "s3://lake/cut.csv", **lossy)
    assert (len(starts), client.head_object(Bucket="lake", Key="cut.csv")["ContentLength"]) == (2, 11_000_002)


def test_a_folder_of_an_export_does_not_load_until_it_is_whole(cluster, s3):
    (_, aws), complaints = s3, []
    load = ["load", "folded", "s3://lake/folded/", "--create"]

    def answer(request, send):
        if request.command == "PUT" and "part-00002" in request.path:
            complaints.append(shardline(cluster, *load, fails=True, **aws))
        return send()

    with gateway(aws, answer) as watched:
        query = "SELECT n FROM generate_series(1, 30000) n"
        shardline(cluster, "export", query, "s3://lake/folded", "--file-bytes", "1000", **watched)
    assert len(complaints) == 1 and "has not finished" in complaints[0]
    shardline(cluster, *load, **aws)
    assert rows(cluster, "SELECT count(*) FROM folded") == [(30000,)]


def test_the_last_snapshot_of_a_backup_is_known_or_the_restore_fails(start_cluster, s3):
    cluster, (client, aws), address = start_cluster(), s3, "s3://lake/nights"
    rows(cluster, "CREATE TABLE days (day int)")
    for day in range(3):
        rows(cluster, f"INSERT INTO days VALUES ({day})")
        shardline(cluster, "backup", address, "--incremental", **aws)
    rows(cluster, "DROP TABLE days")
    for number in 1, 2:
        client.delete_object(Bucket="lake", Key=f"nights/increment-{number:04}.txt")
    with gateway(aws, lambda request, send: (403, b"") if "list-type" in request.path else send()) as unlisted:
        refusal = shardline(cluster, "restore", address, fails=True, **unlisted)
        times = refusal.split("'")[1:6:2]
        assert "may not be listed" in refusal and len(times) == 3
        shardline(cluster, "restore", address, "--check", "--at", times[2], **unlisted)
    shardline(cluster, "restore", address, **aws)
    assert rows(cluster, "SELECT max(day) FROM days") == [(2,)]
    shardline(cluster, "backup", address, "--incremental", **aws)
