"""Nodes that read and write S3 themselves, and other programs' files. The server is SeaweedFS, on loopback."""

import datetime as dt
import io
import itertools
import json
import random
import socket
import socketserver
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from decimal import Decimal
from pathlib import Path
from typing import Any

import boto3
import botocore.config
import botocore.exceptions
import duckdb
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import BINARY, Cluster
from test_files import gateway, rows, shardline

KEY, SECRET = "AKIALAKEKEY", "the-secret-of-the-lake"
PATIENCE_SECONDS = 90


@dataclass
class Store:
    url: str
    client: Any
    catalog_url: str

    @property
    def variables(self) -> dict[str, str]:
        return {"AWS_ENDPOINT_URL": self.url, "AWS_ACCESS_KEY_ID": KEY, "AWS_SECRET_ACCESS_KEY": SECRET}

    def put(self, key: str, table: pa.Table, **options: Any) -> int:
        file = io.BytesIO()
        pq.write_table(table, file, **options)
        self.client.put_object(Bucket="lake", Key=key, Body=file.getvalue())
        return file.tell()

    def keys(self, prefix: str) -> list[str]:
        return [it["Key"] for it in self.client.list_objects_v2(Bucket="lake", Prefix=prefix).get("Contents", [])]


@pytest.fixture(scope="module")
def store(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Store]:
    folder = tmp_path_factory.mktemp("s3")
    user = {"name": "lake", "credentials": [{"accessKey": KEY, "secretKey": SECRET}], "actions": ["Admin"]}
    (folder / "users.json").write_text(json.dumps({"identities": [user]}))
    names = [f"{part}.port{kind}" for part in ["master", "volume", "filer", "s3"] for kind in ["", ".grpc"]]
    names.append("s3.port.iceberg")
    with ExitStack() as held:
        ports = {name: held.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1] for name in names}
    options = ports | {
        "dir": folder,
        "ip": "127.0.0.1",
        "master.telemetry": "false",
        "master.volumeSizeLimitMB": 64,
        "volume.max": 100,
        "filer.localSocket": folder / "filer.sock",
        "s3.localSocket": folder / "s3.sock",
        "s3.config": folder / "users.json",
    }
    command = [str(BINARY.parents[1] / "s3-server/bin/weed"), "server", "-s3"]
    with (folder / "log").open("w") as log:
        flags = [f"-{name}={value}" for name, value in options.items()]
        server = subprocess.Popen(command + flags, cwd=folder, stdout=log, stderr=log)
    try:
        url, deadline = f"http://127.0.0.1:{ports['s3.port']}", time.monotonic() + PATIENCE_SECONDS
        config = botocore.config.Config(retries={"total_max_attempts": 1}, proxies={})
        client = boto3.client(
            "s3", "us-east-1", endpoint_url=url, aws_access_key_id=KEY, aws_secret_access_key=SECRET, config=config
        )
        while True:
            try:
                if not client.list_buckets()["Buckets"]:
                    client.create_bucket(Bucket="lake")
                client.put_object(Bucket="lake", Key="ready", Body=b"x" * 10_000)
                break
            except (botocore.exceptions.BotoCoreError, botocore.exceptions.ClientError):
                assert time.monotonic() < deadline and server.poll() is None, (folder / "log").read_text()
                time.sleep(0.2)
        yield Store(url, client, f"http://127.0.0.1:{ports['s3.port.iceberg']}")
    finally:
        server.kill()
        server.wait()


@pytest.fixture(scope="module")
def cluster(start_cluster: Callable[..., Cluster], store: Store) -> Cluster:
    """Its nodes have working credentials in their environment, which they must never use."""
    with pytest.MonkeyPatch.context() as environment:
        for name, value in store.variables.items():
            environment.setenv(name, value)
        return start_cluster("--memory", "128MiB", "--threads", "2")


def declare(cluster: Cluster, name: str, url: str, secret: str = SECRET) -> None:
    settings = f"endpoint '{url}', access_key_id '{KEY}', secret_access_key '{secret}'"
    rows(cluster, f"CREATE LOCATION {name} URL 's3://lake/{name}' ({settings})")


def failure(cluster: Cluster, sql: str) -> str:
    with pytest.raises(psycopg.Error) as caught:
        rows(cluster, sql)
    return f"{caught.value.sqlstate} {caught.value}"


def numbered(first: int, count: int) -> pa.Table:
    query = f"SELECT range AS id, md5(range::text) AS note FROM range({first}, {first + count})"
    return pa.table(duckdb.sql(query))


def assert_within_budgets(cluster: Cluster) -> None:
    for node in cluster.nodes:
        status = Path(f"/proc/{node['pid']}/status").read_text().splitlines()
        kib = {line.split(":")[0]: int(line.split()[1]) for line in status if line.endswith(" kB")}
        assert kib["VmHWM"] - kib["RssFile"] < 128 << 10


def test_all_nodes_load_from_s3_and_export_to_it(cluster: Cluster, store: Store) -> None:
    declare(cluster, "both", store.url)
    store.put("both/in/large.parquet", numbered(0, 1_500_000), row_group_size=100_000)
    store.put("both/in/deep/er/small one%.parquet", numbered(1_500_000, 10))
    shardline(cluster, "load", "notes", "s3://lake/both/in", "--create", **store.variables)
    shardline(cluster, "export", "notes", "s3://lake/both/out", **store.variables)
    rows(cluster, "COPY notes TO 's3://lake/both/one.csv'")
    assert rows(cluster, "SELECT count(*) FROM shardline.queries WHERE query LIKE 'COPY% STD%'") == [(0,)]

    def get(key: str) -> bytes:
        return bytes(store.client.get_object(Bucket="lake", Key=key)["Body"].read())

    listed = [f"both/out/{file['name']}" for file in json.loads(get("both/out/_manifest.json"))["files"]]
    assert len(listed) == 3 and store.keys("both/out") == ["both/out/_manifest.json", *listed]
    exported = pa.concat_tables(pq.read_table(io.BytesIO(get(key))) for key in listed)
    assert exported.sort_by("id").equals(numbered(0, 1_500_010))
    check = "SELECT count(*), sum(id) FROM read_csv('s3://lake/both/*.csv') WHERE note = md5(id::text)"
    assert rows(cluster, check) == [(1_500_010, sum(range(1_500_010)))]
    assert "58P02" in failure(cluster, "COPY notes TO 's3://lake/both/out'")
    assert_within_budgets(cluster)


def test_only_the_columns_and_row_groups_that_matter_are_fetched(cluster: Cluster, store: Store) -> None:
    size = store.put("pruned/a.parquet", numbered(0, 1_000_000), row_group_size=20_000)
    fetched: list[int] = []

    def count(_: Any, send: Callable[[], Any]) -> Any:
        answer = send()
        fetched.append(len(answer[1]))
        return answer

    rows(cluster, "CREATE TABLE few AS SELECT g::bigint AS id FROM generate_series(500, 509) g")
    with gateway(store.variables, count) as through:
        declare(cluster, "pruned", through["AWS_ENDPOINT_URL"])
        for query, expected, most_share in [
            ("SELECT count(*) FROM {}", 1_000_000, 0.02),
            ("SELECT max(id) FROM {}", 999_999, 0.25),
            ("SELECT count(note) FROM {} WHERE id BETWEEN 19999 AND 20000", 2, 0.06),
            ("SELECT count(note) FROM {} JOIN few USING (id)", 10, 0.04),
        ]:
            fetched.clear()
            assert rows(cluster, query.format("read_parquet('s3://lake/pruned/a.parquet')")) == [(expected,)]
            assert sum(fetched) < most_share * size, query


def test_a_store_that_throttles_gives_every_row_once(cluster: Cluster, store: Store) -> None:
    for file in range(6):
        store.put(f"busy/in/{file}.parquet", numbered(file * 50_000, 50_000), row_group_size=10_000)
    requests = itertools.count()

    def throttle(_: Any, send: Callable[[], Any]) -> Any:
        turn = next(requests) % 8
        if turn == 0:
            return 503, b"<Error><Code>SlowDown</Code></Error>"
        status, body, *headers = send()
        # One is done although its answer is lost, and another's answer is cut short.
        return (
            (500, b"")
            if turn == 3
            else (status, body[: len(body) // 2] if (turn, status) == (5, 206) else body, *headers)
        )

    with gateway(store.variables, throttle) as through:
        declare(cluster, "busy", through["AWS_ENDPOINT_URL"])
        rows(cluster, "CREATE TABLE busy (id bigint, note text); COPY busy FROM 's3://lake/busy/in/'")
        rows(cluster, "COPY busy TO 's3://lake/busy/out/'")
        for source in ["busy", "read_parquet('s3://lake/busy/out/')"]:
            assert rows(cluster, f"SELECT count(*), count(DISTINCT id) FROM {source}") == [(300_000, 300_000)]


@pytest.mark.parametrize("way", ["nodes", "client"])
def test_an_export_that_fails_leaves_no_part_that_passes_for_the_whole(
    cluster: Cluster, store: Store, way: str
) -> None:
    named: list[str] = []

    def answer(request: Any, send: Callable[[], Any]) -> Any:
        """The first file gets its name, but neither that request nor any later one about it says so."""
        key = request.path.split("?")[0]
        if key in named[:1]:
            return 400, b""
        outcome = send()
        if "part-" in key and request.command == ("POST" if "uploadId" in request.path else "PUT"):
            named.append(key)
        return (400, b"") if key in named[:1] else outcome

    folder, options = f"s3://lake/{way}/out", ["--through-client", "--file-bytes", "1000"] if way == "client" else []
    rows(cluster, f"CREATE TABLE {way} AS SELECT n FROM generate_series(1, 30000) n")
    with gateway(store.variables, answer) as through:
        declare(cluster, way, through["AWS_ENDPOINT_URL"])
        shardline(cluster, "export", f"TABLE {way}", folder, *options, fails=True, **through)
    assert named[0].removeprefix("/lake/") in store.keys(f"{way}/out")
    said = shardline(cluster, "load", "t", folder, "--create", "--dry-run", fails=True, **store.variables)
    assert "has not finished" in said


def test_an_export_that_is_canceled_and_a_backup_that_fails_leave_nothing(
    start_cluster: Callable[..., Cluster], store: Store
) -> None:
    cluster, has_failed, is_removed = start_cluster(nodes=1), threading.Event(), threading.Event()

    def answer(request: Any, send: Callable[[], Any]) -> Any:
        if request.command == "POST" and "one.csv?uploadId" in request.path:
            connection.cancel()
            has_failed.wait()
        outcome = (403, b"") if request.command == "GET" and "_manifest.json" in request.path else send()
        if request.path.endswith("?delete"):
            is_removed.set()
        return outcome

    with gateway(store.variables, answer) as through, psycopg.connect(cluster.dsn, autocommit=True) as connection:
        declare(cluster, "tidy", through["AWS_ENDPOINT_URL"])
        with pytest.raises(psycopg.errors.QueryCanceled):
            connection.execute("COPY (SELECT 1 AS n) TO 's3://lake/tidy/one.csv'")
        has_failed.set()
        assert is_removed.wait(PATIENCE_SECONDS)
        connection.execute("CREATE TABLE t AS SELECT n FROM generate_series(1, 300000) n")
        assert "_manifest.json" in shardline(cluster, "backup", "s3://lake/tidy/backup", fails=True, **through)
    assert store.keys("tidy/") == []


def test_an_object_of_ours_may_have_a_row_of_nulls(cluster: Cluster, store: Store) -> None:
    declare(cluster, "nulls", store.url)
    rows(cluster, "COPY (SELECT NULL AS a, NULL AS b) TO 's3://lake/nulls/ours.csv'")
    assert rows(cluster, "SELECT * FROM read_csv('s3://lake/nulls/ours.csv')") == [(None, None)]
    store.client.put_object(Bucket="lake", Key="nulls/theirs.csv", Body=b"a,b\n,\n")
    assert "EMPTY_ROWS" in failure(cluster, "SELECT * FROM read_csv('s3://lake/nulls/theirs.csv')")


def test_an_object_that_changes_during_a_load_fails_it(cluster: Cluster, store: Store) -> None:
    options = {"row_group_size": 1000, "compression": "none", "use_dictionary": False}
    size = store.put("changing/a.parquet", numbered(0, 50_000), **options)
    reads = itertools.count()

    def replace(request: Any, send: Callable[[], Any]) -> Any:
        if "Range" in request.headers and next(reads) == 20:
            assert store.put("changing/a.parquet", numbered(50_000, 50_000), **options) == size
        return send()

    rows(cluster, "CREATE TABLE changing (id bigint, note text)")
    with gateway(store.variables, replace) as through:
        declare(cluster, "changing", through["AWS_ENDPOINT_URL"])
        assert "a.parquet: the file has changed" in failure(cluster, "COPY changing FROM 's3://lake/changing/'")
    assert rows(cluster, "SELECT count(*) FROM changing") == [(0,)]
    # No node is blamed for it.
    assert rows(cluster, "SELECT attempts FROM shardline.queries WHERE query LIKE 'COPY changing%'") == [(1,)]


def test_a_node_uses_only_the_declared_address_and_keys_and_shows_none(cluster: Cluster, store: Store) -> None:
    said, visits = [], []
    for name in ["keyless", "wrong", "moved", "echo"]:
        store.put(f"{name}/a.parquet", numbered(0, 1))
    read = "SELECT id FROM read_parquet('s3://lake/{}/')".format
    rows(cluster, f"CREATE LOCATION keyless URL 's3://lake/keyless' (endpoint '{store.url}')")
    declare(cluster, "wrong", store.url, SECRET + "-not")
    said += [failure(cluster, read("keyless")), failure(cluster, read("wrong"))]
    assert all("403" in text for text in said)

    def elsewhere(request: Any, send: Callable[[], Any]) -> Any:
        visits.append(request.path)
        return send()

    with gateway(store.variables, elsewhere) as other:
        answers: dict[str, Callable[[Any, Any], Any]] = {
            "moved": lambda request, _: (307, b"", ("Location", other["AWS_ENDPOINT_URL"] + request.path)),
            "echo": lambda request, _: (400, str(request.headers).encode()),
        }
        for name, answer in answers.items():
            with gateway(store.variables, answer) as through:
                declare(cluster, name, through["AWS_ENDPOINT_URL"])
                said.append(failure(cluster, read(name)))
    assert not visits

    settings = f"endpoint '{store.url}', access_key_id '{KEY}', secret_access_key '{SECRET}'"
    for mistake in [f"({settings} '{SECRET}')", f"(endpoint '{SECRET}')", f"({settings}) '{SECRET}"]:
        said.append(failure(cluster, f"CREATE LOCATION bad URL 's3://lake/bad' {mistake}"))
    rows(cluster, f"ALTER LOCATION wrong ({settings})")
    assert rows(cluster, read("wrong")) == [(0,)]
    shown = [f"EXPLAIN ANALYZE {read('wrong')}", "SELECT * FROM shardline.queries", "SELECT * FROM shardline.locations"]
    said += [str(rows(cluster, sql)) for sql in shown] + [Path(node["log"]).read_text() for node in cluster.nodes]
    assert not [text for text in said if KEY in text or SECRET in text]


def test_stored_keys_outlast_a_restart_and_open_only_with_the_clusters_secret(
    start_cluster: Callable[..., Cluster], store: Store
) -> None:
    alone = start_cluster(nodes=1)
    keys = f"(endpoint '{store.url}', access_key_id '{KEY}', secret_access_key '{SECRET}')"
    query = "SELECT n FROM read_csv('s3://lake/sealed/a.csv')"
    rows(alone, f"CREATE LOCATION lake URL 's3://lake/sealed' {keys}")
    rows(alone, "COPY (SELECT 1 AS n) TO 's3://lake/sealed/a.csv'")
    alone.launcher("restart", "--node", alone.nodes[0]["name"])
    assert rows(alone, query) == [(1,)]
    (alone.dir / "secret").write_text("another" * 8)
    alone.launcher("restart", "--node", alone.nodes[0]["name"])
    assert "another secret" in failure(alone, query)
    rows(alone, f"ALTER LOCATION lake {keys}")
    assert rows(alone, query) == [(1,)]


def test_a_client_whose_path_means_other_files_reads_and_writes_them_itself(cluster: Cluster, store: Store) -> None:
    store.put("twin/in/a.parquet", numbered(0, 5))
    empty = b"<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>"
    with gateway(
        store.variables, lambda request, _: (200, empty) if "list-type" in request.path else (404, b"")
    ) as other:
        declare(cluster, "twin", other["AWS_ENDPOINT_URL"])
        shardline(cluster, "load", "twin", "s3://lake/twin/in", "--create", **store.variables)
        shardline(cluster, "export", "twin", "s3://lake/twin/out", **store.variables)
    assert rows(cluster, "SELECT count(*) FROM twin") == [(5,)]
    assert store.keys("twin/") == ["twin/in/a.parquet", "twin/out/part-00001.parquet"]


def test_a_row_group_may_be_larger_than_a_node_and_a_page_may_not(cluster: Cluster, tmp_path: Path) -> None:
    rows(cluster, f"CREATE LOCATION large URL '{tmp_path}'; CREATE TABLE large (id bigint, note text)")
    table = pa.table(duckdb.sql("SELECT range AS id, repeat(md5(range::text), 10) AS note FROM range(1000000)"))
    pq.write_table(table, tmp_path / "group.parquet", row_group_size=len(table))
    one_page = {"data_page_size": 1 << 30, "max_rows_per_page": len(table), "use_dictionary": False}
    pq.write_table(table, tmp_path / "page.parquet", row_group_size=len(table), **one_page)
    repeated = pa.DictionaryArray.from_arrays(pa.array([0] * 2000), pa.array(["x" * 300_000]))
    pq.write_table(pa.table({"note": repeated}), tmp_path / "repeated.parquet")

    rows(cluster, f"COPY large FROM '{tmp_path}/group.parquet'")
    assert rows(cluster, "SELECT count(*), sum(length(note)) FROM large") == [(1_000_000, 320_000_000)]
    assert failure(cluster, f"COPY large FROM '{tmp_path}/page.parquet'").startswith("53200")
    assert rows(cluster, f"SELECT sum(length(note)) FROM read_parquet('{tmp_path}/repeated.parquet')") == [
        (600_000_000,)
    ]
    assert_within_budgets(cluster)


def test_the_bounds_in_footers_never_change_an_answer(cluster: Cluster, tmp_path: Path) -> None:
    steps, day = range(-30, 30), dt.datetime(1970, 1, 1, tzinfo=dt.UTC)
    columns = {
        "tiny": pa.array([4 * n for n in steps], pa.int8()),
        "unsigned": pa.array([2**31 + n * 10**7 for n in steps], pa.uint32()),
        "huge": pa.array([2**63 + n for n in steps], pa.uint64()),
        "money": pa.array([Decimal(n * 37) / 4 for n in steps], pa.decimal128(9, 2)),
        "wide": pa.array([Decimal(n * 10**25) for n in steps], pa.decimal128(30, 1)),
        "ratio": pa.array([float("nan") if n % 7 == 0 else n / 2 for n in steps]),
        "word": pa.array([chr(140 + n) * (1 if n % 2 else 300) for n in steps]),
        "day": pa.array([(day + dt.timedelta(days=n)).date() for n in steps]),
        "instant": pa.array([day + dt.timedelta(milliseconds=n) for n in steps], pa.timestamp("ms", "UTC")),
        "flag": pa.array([n > 0 for n in steps]),
        "sparse": pa.array([n if n > 0 and n % 3 else None for n in steps]),
    }
    table, dice = pa.table(columns), random.Random(1)
    pq.write_table(table, tmp_path / "arrow.parquet", row_group_size=5)
    for first in range(0, len(table), 5):
        duckdb.from_arrow(table.slice(first, 5)).write_parquet(str(tmp_path / f"duck{first}.parquet"))
    rows(cluster, f"CREATE LOCATION bounds URL '{tmp_path}'")
    with psycopg.connect(cluster.dsn) as connection:
        files = f"read_parquet('{tmp_path}')"
        connection.execute(f"CREATE TABLE bounds AS SELECT * FROM {files}")
        for name in columns:
            values = [
                value for (value,) in connection.execute(f'SELECT "{name}"::text FROM bounds ORDER BY 1') if value
            ]
            tests = [
                f"{operator} '{value}'" for value in dice.sample(values, 3) for operator in ["<", "<=", "=", "<>", ">"]
            ]
            for test in [*tests, "IS NULL", "IS NOT NULL"]:
                counts = [f'SELECT count(*) FROM {source} WHERE "{name}" {test}' for source in ["bounds", files]]
                assert connection.execute(counts[0]).fetchall() == connection.execute(counts[1]).fetchall(), counts[1]


def test_lists_are_arrays_and_other_nested_columns_are_documents(cluster: Cluster, tmp_path: Path) -> None:
    table = pa.table(
        duckdb.sql("""SELECT range AS id, CASE WHEN id > 0 THEN [id, NULL] END AS ids, ['a "' || id] AS words,
            {'price': 1.50, 'on': [date '2024-02-29'], 'none': NULL::int} AS item, map {id: [[1], []]} AS lookup,
            [1.25] AS prices FROM range(20000)""")
    )
    pq.write_table(table, tmp_path / "arrow.parquet")
    duckdb.from_arrow(table).write_parquet(str(tmp_path / "duck.parquet"))
    rows(cluster, f"CREATE LOCATION nested URL '{tmp_path}'")
    shardline(cluster, "load", "nested", tmp_path, "--create", "--through-client")
    item = '{"on": ["2024-02-29"], "none": null, "price": 1.50}'
    expected = [([id, None] if id else None, [f'a "{id}'], item, {str(id): [[1], []]}) for id in [0, 0, 19999, 19999]]
    for source in ["nested", f"read_parquet('{tmp_path}')"]:
        query = f"SELECT ids, words, item::text, lookup FROM {source} WHERE id % 19999 = 0 ORDER BY id"
        assert rows(cluster, query) == expected
    assert "would be rounded" in failure(cluster, f"SELECT * FROM read_parquet('{tmp_path}') AS t (prices bigint[])")
    instants = pa.array([[1]], pa.list_(pa.timestamp("ns")))
    pq.write_table(pa.table({"instants": instants}), tmp_path / "nanos.parquet")
    assert "nanoseconds" in failure(cluster, f"SELECT * FROM read_parquet('{tmp_path}/nanos.parquet')")


def test_a_damaged_file_gives_an_error_or_rows_and_never_takes_a_node_past_its_budget(
    cluster: Cluster, tmp_path: Path
) -> None:
    table = pa.table(duckdb.sql("SELECT range AS id, (id % 3)::text AS a, md5(a) AS b, [id, 1] AS c FROM range(30)"))
    deltas = {"id": "DELTA_BINARY_PACKED", "a": "DELTA_LENGTH_BYTE_ARRAY", "b": "DELTA_BYTE_ARRAY"}
    kinds: list[dict[str, Any]] = [
        {"compression": "none"},
        {"compression": "none", "use_dictionary": False, "column_encoding": deltas},
        {"compression": {"id": "gzip", "a": "brotli"}, "data_page_version": "2.0"},
    ]
    path, huge = tmp_path / "a.parquet", b"\xfe\xff\xff\x3f"
    with psycopg.connect(cluster.dsn, autocommit=True, prepare_threshold=None) as connection:
        connection.execute(f"CREATE LOCATION damaged URL '{tmp_path}'")
        for options in kinds:
            pq.write_table(table, path, store_schema=False, write_statistics=False, **options)
            sound, read = path.read_bytes(), f"SELECT * FROM read_parquet('{path}')"
            assert sorted(connection.execute(read)) == [tuple(row.values()) for row in table.to_pylist()]
            footer = len(sound) - 8 - int.from_bytes(sound[-8:-4], "little")
            # Each byte in turn becomes a count of some hundred millions.
            for at in range(4, len(sound) - 8):
                footer_bytes = len(sound) - 8 - footer + (len(huge) - 1) * (at >= footer)
                path.write_bytes(sound[:at] + huge + sound[at + 1 : -8] + footer_bytes.to_bytes(4, "little") + b"PAR1")
                try:
                    connection.execute(read)
                except psycopg.Error as error:
                    assert error.sqlstate not in (None, "XX000"), (options, at, error)
                assert_within_budgets(cluster)


def test_wide_rows_and_many_statements_at_once_keep_to_the_budget(cluster: Cluster, tmp_path: Path) -> None:
    pq.write_table(
        pa.table({f"c{at}": range(at, at + 500) for at in range(800)}), tmp_path / "wide.parquet", compression="zstd"
    )
    (tmp_path / "narrow.csv").write_text("c1\n" + "1\n" * 10_000)
    duckdb.from_arrow(numbered(0, 800_000)).write_parquet(str(tmp_path / "long.parquet"))
    for sql in [
        f"CREATE LOCATION wide URL '{tmp_path}'",
        f"CREATE TABLE wide AS SELECT * FROM read_parquet('{tmp_path}/wide.parquet')",
        f"COPY wide FROM '{tmp_path}/narrow.csv'",
        f"COPY wide TO '{tmp_path}/wide'",
        f"COPY (SELECT 'a'::char(4096) FROM generate_series(1, 30000)) TO '{tmp_path}/padded.csv'",
    ]:
        rows(cluster, sql)
    assert rows(cluster, f"SELECT count(c1), max(c799) FROM read_parquet('{tmp_path}/wide')") == [(10_500, 1298)]
    copies = [
        f"COPY (SELECT * FROM read_parquet('{tmp_path}/long.parquet')) TO '{tmp_path}/out/{at}'" for at in range(9)
    ]
    with ThreadPoolExecutor(len(copies)) as pool:
        list(pool.map(lambda sql: rows(cluster, sql), copies))
    assert rows(cluster, f"SELECT count(note) FROM read_parquet('{tmp_path}/out')") == [(9 * 800_000,)]
    assert_within_budgets(cluster)


def test_an_upload_may_take_any_time_while_it_moves(cluster: Cluster, store: Store) -> None:
    """One request of 4 MB takes 40 seconds, through a relay that passes 100 kB a second."""
    host, port = store.url.removeprefix("http://").split(":")

    def relay(source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            while piece := source.recv(10_000):
                sink.sendall(piece)
                time.sleep(len(piece) / 100_000)

    class Slow(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with socket.create_connection((host, int(port))) as server:
                threading.Thread(target=relay, args=(server, self.request), daemon=True).start()
                relay(self.request, server)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Slow) as slow:
        threading.Thread(target=slow.serve_forever, daemon=True).start()
        variables = store.variables | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{slow.server_address[1]}"}
        query = "SELECT repeat('x', 99) AS a FROM generate_series(1, 40000)"
        shardline(cluster, "export", query, "s3://lake/slow.csv", **variables)
        slow.shutdown()
    assert store.client.head_object(Bucket="lake", Key="slow.csv")["ContentLength"] == 4_000_002


def test_large_nodes_keep_every_row_and_its_order_on_all_cores(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    large, table = start_cluster("--memory", "1GiB", "--threads", "4"), numbered(0, 400_000)
    pq.write_table(table, tmp_path / "in.parquet", row_group_size=50_000)
    shardline(large, "load", "t", tmp_path / "in.parquet", "--create")
    # The last block of an answer may be short enough to share a message with the one before it.
    for count in [400_000, 8_200, 24_600]:
        path = tmp_path / f"{count}.parquet"
        shardline(large, "export", f"SELECT * FROM t WHERE id < {count}", path)
        assert pq.read_table(path).sort_by("id").equals(table[:count])
    query, expected = "SELECT * FROM t ORDER BY id", [tuple(row.values()) for row in table.to_pylist()]
    assert rows(large, query) == expected
    with psycopg.connect(large.dsn) as connection:
        for form in ["text", "binary"]:
            with connection.cursor().copy(f"COPY ({query}) TO STDOUT (FORMAT {form})") as copy:
                copy.set_types(["int8", "text"])
                assert list(copy.rows()) == expected
