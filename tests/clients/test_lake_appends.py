"""COPY TO an Iceberg table, in a folder or through a REST catalog. pyiceberg must read what it writes."""

import json
import os
import random
import signal
import subprocess
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any
from urllib.parse import parse_qs

import boto3
import deltalake
import lake_writers as writers
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import test_lake
from conftest import BINARY, Cluster
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.expressions import EqualTo, IsNull
from pyiceberg.table import StaticTable
from pyiceberg.transforms import BucketTransform
from test_files import gateway, rows
from test_lake import KEY, SECRET, Store, assert_within_budgets, numbered
from test_lake_histories import PLAIN, batch, comparable

CREDENTIAL, TOKEN = "client:the-secret-of-the-catalog", "the-token"
Answer = Callable[[Any, Callable[[], Any]], Any]
store = test_lake.store


@pytest.fixture(scope="module")
def cluster(start_cluster: Callable[..., Cluster], tmp_path_factory: pytest.TempPathFactory) -> Cluster:
    cluster = start_cluster("--memory", "128MiB", "--threads", "2", nodes=4)
    cluster.lake = tmp_path_factory.mktemp("lake")
    rows(cluster, f"CREATE LOCATION lake URL '{cluster.lake}'; CREATE USER ann PASSWORD 'p'")
    rows(cluster, "CREATE TABLE numbers AS SELECT g::bigint AS id, md5(g::text) AS note FROM generate_series(0, 999) g")
    return cluster


@pytest.fixture(scope="module")
def catalog(store: Store) -> RestCatalog:
    keys = {"aws_access_key_id": KEY, "aws_secret_access_key": SECRET}
    boto3.client("s3tables", "us-east-1", endpoint_url=store.url, **keys).create_table_bucket(name="warehouse")
    files = {
        "s3.endpoint": store.url,
        "s3.region": "us-east-1",
        "s3.access-key-id": KEY,
        "s3.secret-access-key": SECRET,
    }
    catalog = RestCatalog("rest", uri=store.catalog_url, prefix="warehouse", **files)
    catalog.create_namespace("s")
    return catalog


def run(cluster: Cluster, sql: str, node: int = 0, **login: str) -> Any:
    """Outside a transaction. It gives the rows, their count, or the error's state and text."""
    with psycopg.connect(cluster.nodes[node]["dsn"], autocommit=True, **login) as connection:
        try:
            cursor = connection.execute(sql)
        except psycopg.Error as error:
            return f"{error.sqlstate} {error}"
        return cursor.fetchall() if cursor.description else cursor.rowcount


def keys_of(endpoint: str) -> str:
    return f"endpoint '{endpoint}', access_key_id '{KEY}', secret_access_key '{SECRET}'"


@contextmanager
def declared(cluster: Cluster, store: Store, answer: Answer, settings: str = "") -> Iterator[None]:
    """The location `sales`, whose catalog is reached through `answer`."""

    def in_one_piece(request: Any, send: Callable[[], Any]) -> Any:
        status, body, *headers = answer(request, send)
        return status, body, *(header for header in headers if header[0] != "Transfer-Encoding")

    with gateway({"AWS_ENDPOINT_URL": store.catalog_url}, in_one_piece) as way:
        settings = f"catalog '{way['AWS_ENDPOINT_URL']}', namespace 's', {settings or 'catalog_prefix warehouse'}"
        rows(cluster, f"CREATE LOCATION sales URL 's3://warehouse' ({keys_of(store.url)}, {settings})")
        try:
            yield
        finally:
            rows(cluster, "DROP LOCATION sales")


def ids(table: Any) -> list[int]:
    return sorted(table.scan().to_arrow()["id"].to_pylist())


PARTITIONS = [
    "",
    "note, day(instant)",
    "bucket(3, price), truncate(2, note), flag",
    "month(day), truncate(4, n), bucket(2, key)",
    "price, hour(moment)",
    "year(moment), instant, truncate(7, large)",
    "time, f, bucket(2, note)",
]


@pytest.mark.parametrize("partitions", PARTITIONS)
def test_pyiceberg_finds_every_value_in_its_partition(cluster: Cluster, partitions: str) -> None:
    number = PARTITIONS.index(partitions)
    dice, folder = random.Random(number), cluster.lake / f"all{number}"
    schema = pa.schema(
        {"id": pa.int64(), "time": pa.time64("us"), "key": pa.uuid(), "list": pa.list_(pa.int32())} | PLAIN
    )
    parts = [pa.concat_tables(batch(dice, schema, 2 * step + half) for half in range(2)) for step in range(2)]
    for step, part in enumerate(parts):
        pq.write_table(part, f"{folder}-{step}.parquet")
        query = f"SELECT * FROM read_parquet('{folder}-{step}.parquet')"
        assert run(cluster, f"COPY ({query}) TO '{folder}' (FORMAT iceberg, PARTITION_BY '{partitions}')") == len(part)
    table, whole = StaticTable.from_metadata(str(folder)), pa.concat_tables(parts).to_pylist()
    assert comparable(table.scan().to_arrow().to_pylist()) == comparable(whole)
    assert comparable(table.scan(snapshot_id=table.snapshots()[0].snapshot_id).to_arrow().to_pylist()) == comparable(
        parts[0].to_pylist()
    )
    assert table.current_snapshot().summary["total-records"] == str(len(whole))
    for name in set(schema.names) - {"list", "key"}:
        key = dice.choice(whole)[name]
        wanted = sorted(row["id"] for row in whole if row[name] == key)
        found = table.scan(IsNull(name) if key is None else EqualTo(name, key), ("id",)).to_arrow()
        assert sorted(found["id"].to_pylist()) == wanted, (name, key)
    with psycopg.connect(cluster.dsn, row_factory=psycopg.rows.dict_row) as connection:
        assert comparable(connection.execute(f"SELECT * FROM read_iceberg('{folder}')").fetchall()) == comparable(whole)


def test_types_that_iceberg_lacks_keep_their_values(cluster: Cluster) -> None:
    folder = cluster.lake / "types"
    rows(cluster, "CREATE TYPE mood AS ENUM ('glad')")
    query = """SELECT 1::smallint AS a, 'x'::char(3) AS b, '{"a":1}'::jsonb AS c, 'glad'::mood AS d, ARRAY['y'::varchar] AS e,
        sum(id) / 7e12 AS f, ARRAY[1.5]::numeric(3,1)[] AS g, ARRAY[md5('')::uuid] AS h FROM numbers"""
    assert run(cluster, f"COPY ({query}) TO '{folder}' (FORMAT iceberg)") == 1
    wanted = [1, "x", '{"a": 1}', "glad", ["y"], *run(cluster, query)[0][5:]]
    assert list(StaticTable.from_metadata(str(folder)).scan().to_arrow().to_pylist()[0].values()) == wanted
    assert run(cluster, f"SELECT * FROM read_iceberg('{folder}')") == [tuple(wanted)]


def test_a_failed_append_changes_nothing(cluster: Cluster) -> None:
    folder = cluster.lake / "strict"
    to = f"TO '{folder}' (FORMAT iceberg)"
    assert run(cluster, f"COPY (SELECT * FROM numbers WHERE false) {to}") == 0
    assert ids(StaticTable.from_metadata(str(folder))) == []
    assert run(cluster, f'COPY (SELECT 7::smallint AS "ID") {to}') == 1
    newest = folder / "metadata/v2.metadata.json"
    newest.write_text(newest.read_text().replace('"required":false', '"required":true', 1))
    writers.iceberg_catalog(cluster.lake / "sql").create_table("s.t", numbered(0, 0).schema)
    for sql, state in [
        (f"COPY (SELECT 1 AS id, 2 AS other) {to}", "42703"),
        (f"COPY (SELECT note FROM numbers) {to}", "23502"),
        (f"COPY (SELECT nullif(id, 500) AS id FROM numbers) {to}", "23502"),
        (f"COPY (SELECT current_date AS id) {to}", "42"),
        (f"COPY (SELECT 1 / (id - 500) AS id FROM numbers) {to}", "22012"),
        (f"BEGIN; COPY numbers {to}", "25001"),
        (f"COPY numbers {to}; SELECT 1", "25001"),
        (f"COPY numbers {to[:-1]}, PARTITION_BY 'id')", "22023"),
        (f"COPY numbers TO '{folder}' (FORMAT delta)", "0A000"),
        (f"COPY numbers TO '{cluster.lake}' (FORMAT iceberg)", "58P02"),
        (f"COPY numbers TO '{cluster.lake}/sql/s/t' (FORMAT iceberg)", "55000"),
        (f"COPY numbers TO '{folder}2' (FORMAT iceberg, PARTITION_BY 'day(id)')", "0A000"),
        (f"COPY (SELECT interval '1 day' AS span) TO '{folder}2' (FORMAT iceberg)", "0A000"),
    ]:
        assert run(cluster, sql).startswith(state), sql
    assert run(cluster, f"COPY numbers {to}", options="-c default_transaction_read_only=on").startswith("25006")
    rows(cluster, "GRANT READ ON LOCATION lake TO ann")
    assert run(cluster, f"COPY (SELECT 1 AS id) {to}", user="ann", password="p").startswith("42501")
    assert run(cluster, f"SELECT * FROM read_iceberg('{folder}')") == [(7, None)]
    newest.write_text(
        newest.read_text().replace('"properties":{}', f'"properties":{{"write.data.path":"{cluster.lake}2"}}')
    )
    assert run(cluster, f"COPY numbers {to}").startswith("42501")


@pytest.mark.parametrize("home", ["folder", "s3", "catalog"])
def test_rivals_all_commit_once(cluster: Cluster, store: Store, catalog: RestCatalog, home: str) -> None:
    path = {"folder": f"{cluster.lake}/rivals", "s3": "s3://lake/rivals", "catalog": "catalog://sales/rivals"}[home]
    rows(cluster, f"DROP LOCATION IF EXISTS bucket; CREATE LOCATION bucket URL 's3://lake' ({keys_of(store.url)})")
    # A commit needs a store or a catalog that checks and writes in one step. This makes sure of that.
    one_at_a_time = threading.Lock()

    def in_turn(_: Any, send: Callable[[], Any]) -> Any:
        with one_at_a_time:
            return send()

    def append(number: int) -> Any:
        return run(
            cluster, f"COPY (SELECT * FROM numbers WHERE id % 8 = {number}) TO '{path}' (FORMAT iceberg)", number % 4
        )

    with declared(cluster, store, in_turn), gateway(store.variables, in_turn) as way, ThreadPoolExecutor(8) as pool:
        rows(cluster, f"ALTER LOCATION bucket ({keys_of(way['AWS_ENDPOINT_URL'])})")
        assert list(pool.map(append, range(8))) == [125] * 8
        assert run(cluster, f"SELECT count(*), count(DISTINCT id) FROM read_iceberg('{path}')") == [(1000, 1000)]
    table = catalog.load_table("s.rivals") if home == "catalog" else StaticTable.from_metadata(path, catalog.properties)
    assert ids(table) == list(range(1000)) and len(table.snapshots()) == 8


def test_a_catalog_is_a_schema_for_those_who_may_read_it(cluster: Cluster, store: Store, catalog: RestCatalog) -> None:
    table, asked = catalog.create_table("s.orders", numbered(0, 0).schema), []
    table.append(numbered(0, 10))
    table.update_spec().add_field("id", BucketTransform(4)).commit()
    writers.delete_positions(table, [(writers.data_files(table)[0], [0])])

    def guarded(request: Any, send: Callable[[], Any]) -> Any:
        asked.append(request.path)
        if request.path == "/v1/oauth/tokens":
            form = parse_qs(request.body.decode())
            is_right = f"{form['client_id'][0]}:{form['client_secret'][0]}" == CREDENTIAL
            return (200, json.dumps({"access_token": TOKEN}).encode()) if is_right else (401, request.body)
        if request.headers["Authorization"] != f"Bearer {TOKEN}":
            return 401, b"{}"
        del request.headers["Authorization"]
        config = {"overrides": {"prefix": "warehouse", "uri": f"{store.catalog_url}/elsewhere"}}
        return (200, json.dumps(config).encode()) if request.path == "/v1/config?warehouse=w" else send()

    with declared(cluster, store, guarded, f"warehouse w, catalog_credential '{CREDENTIAL}'"):
        assert run(cluster, "COPY (SELECT * FROM numbers WHERE id BETWEEN 10 AND 19) TO 'catalog://sales/orders'") == 10
        table.refresh().append(numbered(20, 10))
        query = "SELECT count(*) FROM sales.orders JOIN numbers n ON orders.id = n.id AND orders.note = n.note"
        assert run(cluster, query) == [(29,)] and ids(table) == list(range(1, 30))
        assert table.scan(EqualTo("id", 15)).to_arrow().num_rows == 1
        assert run(cluster, "SELECT * FROM sales.none").startswith("42P01")

        ann, count = {"user": "ann", "password": "p"}, "SELECT count(*) FROM sales.orders"
        asked.clear()
        assert run(cluster, count, **ann) == run(cluster, count.replace("sales", "other"), **ann).replace(
            "other", "sales"
        )
        assert run(cluster, "SELECT * FROM read_iceberg('catalog://sales/orders')", **ann).startswith("42501")
        assert run(cluster, "ALTER LOCATION sales (catalog 'http://127.0.0.1:1')", **ann).startswith("42501")
        assert not asked
        rows(cluster, "GRANT READ ON LOCATION sales TO ann")
        assert run(cluster, count, **ann) == [(29,)]
        assert run(cluster, "COPY (SELECT 1 AS id) TO 'catalog://sales/orders'", **ann).startswith("42501")
        assert run(cluster, f"CREATE SCHEMA sales; {count}").startswith("42P06")
        assert run(cluster, f"CREATE VIEW v AS {count}").startswith("0A000")

    with declared(cluster, store, guarded, "warehouse w, catalog_credential 'client:a-wrong-secret'"):
        refusal = run(cluster, count)
        assert "401" in refusal and "a-wrong-secret" not in refusal + str(
            run(cluster, "SELECT * FROM shardline.history")
        )
    with declared(
        cluster,
        store,
        lambda *_: (307, b"", ("Location", f"{store.catalog_url}/v1/warehouse/namespaces/s/tables/orders")),
    ):
        assert "307" in run(cluster, count)
    stored = (file.read_bytes() for file in cluster.dir.rglob("*") if file.is_file())
    assert not any(CREDENTIAL.split(":")[1].encode() in body for body in stored)


def test_a_statement_reads_one_snapshot_however_often_it_names_the_table(
    cluster: Cluster,
    store: Store,
    catalog: RestCatalog,
) -> None:
    table = catalog.create_table("s.busy", numbered(0, 0).schema)

    def after_a_commit(_: Any, send: Callable[[], Any]) -> Any:
        table.append(numbered(0, 1))
        return send()

    with declared(cluster, store, after_a_commit):
        counts = (
            "(SELECT count(*) FROM sales.busy), (SELECT count(*) FROM read_iceberg('catalog://sales/busy') t (id int))"
        )
        assert run(cluster, f"SELECT {counts}") == [(1, 1)] and len(table.snapshots()) == 2


def test_a_statement_reads_one_snapshot_whatever_its_options(cluster: Cluster, store: Store, catalog: RestCatalog) -> None:
    table = catalog.create_table("s.named", numbered(0, 0).schema)

    def after_a_commit(_: Any, send: Callable[[], Any]) -> Any:
        table.append(numbered(0, 1))
        return send()

    with declared(cluster, store, after_a_commit):
        options = [", as_of => '2999-01-01'", "", ", ref => 'main'", ", time_zone => 'Asia/Tokyo'"]
        counts = ", ".join(f"(SELECT count(*) FROM read_iceberg('catalog://sales/named'{it}))" for it in options)
        assert run(cluster, f"SELECT {counts}") == [(1, 1, 1, 1)]


def test_a_pipeline_that_fails_appends_nothing(cluster: Cluster) -> None:
    path = f"{cluster.lake}/piped"
    append = f"COPY (SELECT 1 AS id) TO '{path}' (FORMAT iceberg)"
    with psycopg.connect(cluster.dsn, autocommit=True) as connection:
        with connection.pipeline():
            connection.execute(append)
        for later in append, "SELECT 1 / 0", "BEGIN":
            with pytest.raises(psycopg.errors.ActiveSqlTransaction), connection.pipeline():
                connection.execute(append)
                connection.execute(later)
    assert run(cluster, f"SELECT count(*) FROM read_iceberg('{path}')") == [(1,)]


def test_no_table_is_made_among_the_subfolders_of_another_dataset(cluster: Cluster, store: Store) -> None:
    rows(cluster, f"DROP LOCATION IF EXISTS bucket; CREATE LOCATION bucket URL 's3://lake' ({keys_of(store.url)})")
    store.client.put_object(Bucket="lake", Key="hive/day=1/a.parquet", Body=b"rows")
    assert run(cluster, "COPY numbers TO 's3://lake/hive' (FORMAT iceberg)").startswith("58P02")


@pytest.mark.parametrize("expires", [False, True])
def test_an_append_whose_name_was_cleaned_up_meanwhile_is_not_lost(cluster: Cluster, store: Store, expires: bool) -> None:
    name, overtaken = f"cleaned_{expires}", []

    def append(id: int, node: int = 0) -> Any:
        return run(cluster, f"COPY (SELECT {id} AS id) TO 's3://lake/{name}' (FORMAT iceberg)", node)

    def metadata(number: int) -> dict[str, str]:
        return {"Bucket": "lake", "Key": f"{name}/metadata/v{number}.metadata.json"}

    def overtake(request: Any, send: Callable[[], Any]) -> Any:
        if request.command == "PUT" and request.path.endswith("/v2.metadata.json") and not overtaken:
            overtaken.append(True)
            assert [append(id, 1) for id in (2, 3, 4)] == [1] * 3
            for number in 1, 2, 3:
                store.client.delete_object(**metadata(number))
            newest = json.load(store.client.get_object(**metadata(4))["Body"])
            newest["snapshots"] = newest["snapshots"][-1 if expires else 0 :]
            store.client.put_object(**metadata(4), Body=json.dumps(newest))
        return send()

    with gateway(store.variables, overtake) as way:
        keys = keys_of(way["AWS_ENDPOINT_URL"])
        rows(cluster, f"DROP LOCATION IF EXISTS bucket; CREATE LOCATION bucket URL 's3://lake' ({keys})")
        assert append(1) == 1
        outcome = str(append(5))[:5]
        found = run(cluster, f"SELECT sum(id)::int FROM read_iceberg('s3://lake/{name}')")
    assert (outcome, found) == (("40003", [(10,)]) if expires else ("1", [(15,)]))


@pytest.mark.parametrize("fault", ["answer lost", "repeated", "request lost", "silent after", "refused", "changed"])
def test_the_answer_to_a_commit_is_true(cluster: Cluster, store: Store, catalog: RestCatalog, fault: str) -> None:
    name, commits = fault.replace(" ", "_"), []
    table = catalog.create_table(f"s.{name}", numbered(0, 0).schema)

    def answer(request: Any, send: Callable[[], Any]) -> Any:
        if request.command != "POST":
            return (503, b"") if commits and fault == "silent after" else send()
        commits.append(request.path)
        if fault == "changed":
            table.update_schema().delete_column("note").commit()
            return 409, b""
        if fault in ("answer lost", "repeated", "silent after"):
            send()
        return {"repeated": 409, "refused": 403}.get(fault, 502), b""

    with declared(cluster, store, answer):
        outcome = str(run(cluster, f"COPY numbers TO 'catalog://sales/{name}'"))[:5]
    wanted = {
        "request lost": ("40003", 0),
        "silent after": ("40003", 1000),
        "refused": ("58S01", 0),
        "changed": ("40001", 0),
    }
    assert (outcome, len(ids(table.refresh()))) == wanted.get(fault, ("1000", 1000))


def test_a_cancel_during_the_commit_does_not_deny_it(cluster: Cluster, store: Store, catalog: RestCatalog) -> None:
    table = catalog.create_table("s.late", numbered(0, 0).schema)

    def answer(request: Any, send: Callable[[], Any]) -> Any:
        if request.command == "POST":
            connection.cancel_safe()
        return send()

    with declared(cluster, store, answer), psycopg.connect(cluster.dsn, autocommit=True) as connection:
        assert (
            connection.execute("COPY numbers TO 'catalog://sales/late'").rowcount == len(ids(table.refresh())) == 1000
        )


def test_odd_keys_and_headers_in_a_bucket_fail_no_read(cluster: Cluster, store: Store) -> None:
    for part in range(3):
        options = store.variables | {"AWS_ALLOW_HTTP": "true", "AWS_REGION": "us-east-1"}
        deltalake.write_deltalake("s3://lake/odd/d", numbered(part, 1), mode="append", storage_options=options)
        if part == 1:
            deltalake.DeltaTable("s3://lake/odd/d", storage_options=options).create_checkpoint()
    store.put("odd/plain/a.parquet", numbered(0, 3))

    def oddly(request: Any, send: Callable[[], Any]) -> Any:
        status, body, *headers = send()
        if "list-type" not in request.path:
            return status, body, *headers, ("Content-Disposition", 'attachment; filename="caf\xe9"')
        prefix, size = (
            parse_qs(request.path.partition("?")[2])["prefix"][0],
            "<LastModified>2026-01-01T00:00:00Z</LastModified><Size>1</Size>",
        )
        odd = "".join(f"<Contents><Key>{prefix}{key}</Key>{size}</Contents>" for key in ["x//y", "x/../y", "x&#1;"])
        return status, body.replace(b"<Contents>", f"{odd}<Contents>".encode(), 1)

    with gateway(store.variables, oddly) as way:
        rows(cluster, f"CREATE LOCATION odd URL 's3://lake/odd' ({keys_of(way['AWS_ENDPOINT_URL'])})")
        assert (
            run(cluster, "COPY (SELECT * FROM read_delta('s3://lake/odd/d')) TO 's3://lake/odd/i' (FORMAT iceberg)")
            == 3
        )
        for source in "iceberg('s3://lake/odd/i')", "parquet('s3://lake/odd/plain/*.parquet')":
            assert run(cluster, f"SELECT id FROM read_{source} ORDER BY 1") == [(0,), (1,), (2,)]


def test_the_tools_ask_a_metadata_service_only_if_told(tmp_path: Path) -> None:
    """One mock on loopback is both that service and S3."""
    asked = []

    def answer(request: Any, _: Any) -> Any:
        asked.append((request.path, request.headers["Authorization"]))
        keys = {
            "AccessKeyId": "OFTHEMACHINE",
            "SecretAccessKey": "s",
            "Token": "t",
            "Expiration": "2999-01-01T00:00:00Z",
        }
        if request.path.startswith("/latest/"):
            return 200, json.dumps(keys).encode() if request.path.endswith("/role") else b"role"
        return 403, b""

    with gateway({}, answer) as way:
        mock = {name: value for name, value in os.environ.items() if not name.startswith("AWS_")}
        mock |= way | {"AWS_METADATA_ENDPOINT": way["AWS_ENDPOINT_URL"]}
        for told in {}, {"AWS_EC2_METADATA_DISABLED": "true"}, {"AWS_EC2_METADATA_DISABLED": "false"}:
            asked.clear()
            assert subprocess.run(
                [BINARY, "restore", "--check", "s3://a/b"], env=mock | told, capture_output=True
            ).returncode
            signatures = [signature for path, signature in asked if path.startswith("/a")]
            if "false" in told.values():
                assert signatures and all("OFTHEMACHINE" in it for it in signatures)
            else:
                assert signatures and signatures == [None] * len(asked)


def test_many_partitions_are_written_within_the_budget(cluster: Cluster) -> None:
    folder, query = (
        cluster.lake / "many",
        "SELECT a.id * 1000 + b.id AS id, a.note || b.note AS note FROM numbers a, numbers b",
    )
    assert run(cluster, f"COPY ({query}) TO '{folder}' (FORMAT iceberg, PARTITION_BY 'bucket(40, id)')") == 1_000_000
    assert run(cluster, f"SELECT count(*), sum(id)::bigint FROM read_iceberg('{folder}')") == [
        (1_000_000, sum(range(1_000_000)))
    ]
    assert StaticTable.from_metadata(str(folder)).scan(EqualTo("id", 777_777)).to_arrow().num_rows == 1
    assert_within_budgets(cluster)


def test_a_node_dies_under_a_read_and_under_a_write(cluster: Cluster, store: Store, catalog: RestCatalog) -> None:
    """Each dies at a certain request to S3."""
    trigger, lock = [], threading.Lock()

    def answer(request: Any, send: Callable[[], Any]) -> Any:
        with lock:
            if trigger and trigger[0](request):
                os.kill(cluster.nodes[trigger[1]]["pid"], signal.SIGKILL)
                trigger.clear()
        return send()

    def with_death(node: int, is_due: Callable[[Any], bool], sql: str) -> Any:
        trigger.extend([is_due, node])
        outcome = run(cluster, sql)
        assert not trigger
        cluster.launcher("restart", "--node", cluster.nodes[node]["name"])
        return outcome

    path = "s3://lake/deaths/t"
    append, query = (
        f"COPY numbers TO '{path}' (FORMAT iceberg)",
        f"SELECT count(*), count(DISTINCT id) FROM read_iceberg('{path}')",
    )
    with gateway(store.variables, answer) as way:
        rows(cluster, f"CREATE LOCATION deaths URL 's3://lake/deaths' ({keys_of(way['AWS_ENDPOINT_URL'])})")
        assert with_death(3, lambda it: "partNumber" in it.path, append) == 1000
        table = StaticTable.from_metadata(path, catalog.properties)
        files, reads = [it.file_path.removeprefix("s3:/") for it in writers.data_files(table)], []

        def is_read_by_a_node(request: Any) -> bool:
            """The coordinator first reads two footers."""
            reads.extend([request.path] if request.path in files else [])
            return len(reads) > 2

        assert with_death(2, is_read_by_a_node, query) == [(1000, 1000)]
        assert with_death(0, lambda it: it.command == "PUT" and "/snap-" in it.path, append).startswith("None")
        assert run(cluster, query, 1) == [(1000, 1000)]
        assert with_death(0, lambda it: it.command == "PUT" and "v2.metadata" in it.path, append).startswith("None")
        assert run(cluster, append, 1) == 1000
        assert run(cluster, query, 1) == [(3000, 1000)]
    assert ids(StaticTable.from_metadata(path, catalog.properties)) == sorted([*range(1000)] * 3)


def test_a_statement_lists_a_folder_once_and_needs_an_answer_for_each_file(cluster: Cluster, store: Store) -> None:
    answers, listings = {}, []

    def put(name: str, **columns: list[int]) -> None:
        store.client.put_object(Bucket="lake", Key=f"days/{name}.parquet", Body=writers.parquet(pa.table(columns)))

    def answer(request: Any, send: Callable[[], Any]) -> Any:
        if parse_qs(request.path).get("prefix") == ["days/"]:
            listings.append(request.path)
            put(f"day=9/{len(listings)}", id=[9])
        return answers["late"] if answers and "late.parquet" in request.path else send()

    for day in range(1, 9):
        put(f"day={day}/a", id=[day])
    put("day=1/late", id=[100], day=[2])
    source = "read_parquet('s3://lake/days')"
    with gateway(store.variables, answer) as way:
        keys = keys_of(way["AWS_ENDPOINT_URL"])
        rows(cluster, f"DROP LOCATION IF EXISTS bucket; CREATE LOCATION bucket URL 's3://lake' ({keys})")
        counts = [f"(SELECT count(*) FROM {source} t ({it}))" for it in ("id int", "id int, day int")]
        assert run(cluster, f"SELECT {' = '.join(counts)}") == [(True,)] and listings
        query = f"SELECT id FROM {source} WHERE day = 2 ORDER BY id"
        assert run(cluster, query) == [(2,), (100,)]
        answers["late"] = 403, b"<Error><Code>AccessDenied</Code></Error>"
        assert run(cluster, query).startswith("58S01")
        answers["late"] = 403, b"<Error><Code>InvalidObjectState</Code></Error>"
        assert run(cluster, query.replace("day = 2", "day = 3")) == [(3,)]


@pytest.mark.parametrize("change", ["DROP USER writer", "ALTER USER writer RIGHTS read"])
def test_an_append_does_not_commit_once_its_user_has_lost_the_right(cluster: Cluster, store: Store, change: str) -> None:
    def after_the_change(request: Any, send: Callable[[], Any]) -> Any:
        if request.command == "PUT" and request.path.endswith("-m0.avro"):
            rows(cluster, change)
        return send()

    with gateway(store.variables, after_the_change) as way:
        keys = keys_of(way["AWS_ENDPOINT_URL"])
        rows(cluster, f"DROP LOCATION IF EXISTS bucket; CREATE LOCATION bucket URL 's3://lake' ({keys})")
        rows(cluster, "DROP USER IF EXISTS writer; CREATE USER writer PASSWORD 'p' RIGHTS admin")
        outcome = run(cluster, "COPY numbers TO 's3://lake/revoked' (FORMAT iceberg)", user="writer", password="p")
    assert isinstance(outcome, str) and not any("metadata.json" in key for key in store.keys("revoked"))
