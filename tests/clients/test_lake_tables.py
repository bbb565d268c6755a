"""Iceberg and Delta tables as sources: what is skipped, what is refused, who may read, and how much memory it takes."""

import gzip
import json
import re
import shutil
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import deltalake
import lake_writers as writers
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import Cluster
from pyiceberg.table import Table
from pyiceberg.transforms import BucketTransform
from test_files import rows, shardline
from test_lake import assert_within_budgets, failure, numbered


@pytest.fixture(scope="module")
def cluster(start_cluster: Callable[..., Cluster], tmp_path_factory: pytest.TempPathFactory) -> Cluster:
    cluster = start_cluster("--memory", "128MiB", "--threads", "2")
    cluster.lake = tmp_path_factory.mktemp("lake")
    rows(cluster, f"CREATE LOCATION lake URL '{cluster.lake}'")
    return cluster


@pytest.fixture
def folder(cluster: Cluster, request: pytest.FixtureRequest) -> Iterator[Path]:
    folder = cluster.lake / request.node.originalname[5:40]
    folder.mkdir()
    yield folder
    shutil.rmtree(folder)


def iceberg(folder: Path, *parts: pa.Table, **properties: Any) -> tuple[Table, str]:
    table = writers.iceberg_catalog(folder).create_table("s.t", parts[0].schema, properties=properties)
    for part in parts:
        table.append(part)
    return table, f"read_iceberg('{folder}/s/t')"


def local(path: str) -> Path:
    return Path(path.removeprefix("file://"))


def edit_metadata(table: Table, change: Callable[[dict[str, Any]], Any]) -> None:
    metadata = json.loads(local(table.metadata_location).read_text())
    change(metadata)
    local(table.metadata_location).write_text(json.dumps(metadata))


def plan(cluster: Cluster, sql: str) -> str:
    return "\n".join(line for (line,) in rows(cluster, f"EXPLAIN {sql}"))


def test_files_that_a_filter_or_a_join_rules_out_are_never_opened(cluster: Cluster, folder: Path) -> None:
    parts = [numbered(1000 * part, 1000) for part in range(6)]
    table, in_iceberg = iceberg(folder, *parts)
    for part in parts:
        deltalake.write_deltalake(folder / "d", part, mode="append")
    files = [local(it.file_path) for it in writers.data_files(table)]
    files += [folder / "d" / it["path"] for it in writers.delta_actions(folder / "d", "add")]
    for file in files[:2] + files[3:8] + files[9:]:
        file.unlink()
    rows(
        cluster, "CREATE TABLE few AS SELECT g::bigint AS id FROM generate_series(2100, 2109) g DISTRIBUTED REPLICATED"
    )
    for source in in_iceberg, f"read_delta('{folder}/d')":
        assert rows(cluster, f"SELECT count(note) FROM {source} WHERE id BETWEEN 2000 AND 2499") == [(500,)]
        assert "(1 of 6 files)" in plan(cluster, f"SELECT * FROM {source} WHERE id = 2000")
        assert re.search(r"\(6 files\) \w+  \(6.0K rows\)", plan(cluster, f"SELECT * FROM {source}"))
        assert rows(cluster, f"SELECT count(note) FROM {source} JOIN few USING (id)") == [(10,)]
        assert rows(cluster, f"SELECT count(*) FROM {source} WHERE id < 0 OR note IS NULL") == [(0,)]
        assert failure(cluster, f"SELECT count(note) FROM {source}").startswith("58S01")


def test_a_key_is_looked_for_in_its_bucket_alone(cluster: Cluster, folder: Path) -> None:
    table, source = iceberg(folder, numbered(0, 0))
    table.update_spec().add_field("id", BucketTransform(8)).commit()
    table.append(numbered(0, 1000))
    assert "(1 of 8 files)" in plan(cluster, f"SELECT * FROM {source} WHERE id = 500")
    assert rows(cluster, f"SELECT id FROM {source} WHERE id IN (500, 501, 777) ORDER BY 1") == [(500,), (501,), (777,)]


def test_a_load_matches_columns_by_name_and_keeps_values_as_they_are(cluster: Cluster, folder: Path) -> None:
    data = pa.table({"ID": [1, 2, 3], "price": [1.5, 2.25, None], "kind": ["a", "b", "b"]})
    table, source = iceberg(folder, data)
    deltalake.write_deltalake(folder / "d", data, partition_by=["kind"])
    for name, path in [("iceberg", f"{folder}/s/t"), ("delta", f"{folder}/d/")]:
        rows(
            cluster,
            f"CREATE TABLE {name} (kind char(1), id int, price numeric(18,2), origin text DEFAULT 'lake', n int)",
        )
        rows(cluster, f"COPY {name} FROM '{path}' (FORMAT {name})")
        found = rows(cluster, f"SELECT kind, id, price::text, origin, n FROM {name} ORDER BY id")
        assert found == [("a", 1, "1.50", "lake", None), ("b", 2, "2.25", "lake", None), ("b", 3, None, "lake", None)]
        for columns, complaint in [
            ("id int, price int, kind text", "1.5|2.25"),
            ("id int, price real", 'has a column "kind"'),
            ("id int, price real NOT NULL, kind text", "(?i)null"),
            ("id int, price real, kind text, n int NOT NULL", 'has no column "n"'),
        ]:
            load = f"CREATE TABLE bad ({columns}); COPY bad FROM '{path}' (FORMAT {name})"
            assert re.search(complaint, failure(cluster, load))
    table.delete("ID > 0")
    rows(cluster, f"TRUNCATE iceberg; COPY iceberg FROM '{folder}/s/t' (FORMAT iceberg)")
    assert rows(cluster, f"SELECT count(*) FROM iceberg, {source} AS t (id int)") == [(0,)]


def test_older_snapshots_branches_and_tags(cluster: Cluster, folder: Path) -> None:
    table, source = iceberg(folder, numbered(0, 1), numbered(1, 2))
    first, second = table.snapshots()
    table.manage_snapshots().create_tag(first.snapshot_id, "old").create_branch(first.snapshot_id, "trial").commit()
    table.update_schema().rename_column("id", "key").commit()
    table.append(numbered(10, 4).rename_columns(["key", "note"]), branch="trial")
    time = rows(cluster, f"SELECT (timestamptz 'epoch' + interval '{second.timestamp_ms} ms')::text")[0][0]
    for option, column, count in [
        ("ref => 'old'", "id", 1),
        ("ref => 'trial'", "key", 5),
        (f"as_of => '{time}'", "id", 3),
    ]:
        assert rows(cluster, f"SELECT count({column}) FROM {source[:-1]}, {option})") == [(count,)]
    for option in "ref => 'none'", "as_of => '2001-01-01'", "snapshot_id => 7":
        assert failure(cluster, f"SELECT * FROM {source[:-1]}, {option})").startswith("42704")
    assert failure(cluster, f"SELECT * FROM {source[:-1]}, version => 1)").startswith("42601")


def test_files_without_ids_and_columns_with_defaults(cluster: Cluster, folder: Path) -> None:
    table, source = iceberg(folder, numbered(0, 0))
    pq.write_table(numbered(0, 3), folder / "plain.parquet")
    table.add_files([f"file://{folder}/plain.parquet"])
    table.update_schema().rename_column("id", "key").commit()
    added = {"id": 3, "name": "n", "type": "decimal(4, 2)", "required": True, "initial-default": "1.50"}
    edit_metadata(table, lambda it: (it["schemas"][-1]["fields"].append(added), it.update({"format-version": 3})))
    assert rows(cluster, f"SELECT sum(key)::int, sum(n)::text FROM {source} WHERE n > 1") == [(3, "4.50")]
    edit_metadata(table, lambda it: it["properties"].clear())
    assert re.match("0A000 .* without a name mapping", failure(cluster, f"SELECT key FROM {source}"))


def test_delta_columns_by_id_wider_types_and_sidecars(cluster: Cluster, folder: Path) -> None:
    """deltalake writes none of these."""
    stored = [("b", pa.int32(), 1, [1, 2]), ("a", pa.date32(), 2, [0, 1]), ("gone", pa.int32(), 3, [7, 7])]
    schema = pa.schema(pa.field(name, ty, metadata={"PARQUET:field_id": str(id)}) for name, ty, id, _ in stored)
    pq.write_table(pa.table([it[3] for it in stored], schema=schema), folder / "a b.parquet")

    def field(name: str, ty: str, id: int, old: str | None = None) -> dict[str, Any]:
        about = {"delta.columnMapping.id": id, "delta.columnMapping.physicalName": name}
        changes = {"delta.typeChanges": [{"fromType": old, "toType": ty}]} if old else {}
        return {"name": name, "type": ty, "nullable": True, "metadata": about | changes}

    def metadata(*fields: dict[str, Any]) -> dict[str, Any]:
        schema, settings = json.dumps({"type": "struct", "fields": fields}), {"delta.columnMapping.mode": "id"}
        return {"metaData": {"schemaString": schema, "partitionColumns": [], "configuration": settings}}

    (folder / "_delta_log/_sidecars").mkdir(parents=True)
    add = {"path": "a%20b.parquet", "size": (folder / "a b.parquet").stat().st_size}
    pq.write_table(pa.table({"add": [add, None]}), folder / "_delta_log/_sidecars/s.parquet")
    actions = [
        writers.delta_features("columnMapping", "typeWidening", "v2Checkpoint"),
        {"sidecar": {"path": "s.parquet"}},
    ]
    actions.append(
        metadata(
            field("a", "decimal(12,2)", 1, "integer"), field("b", "timestamp_ntz", 2, "date"), field("gone", "long", 4)
        )
    )
    (folder / f"_delta_log/{0:020}.checkpoint.80a083e8.json").write_text("\n".join(map(json.dumps, actions)))
    writers.delta_commit(folder, {"commitInfo": {}})
    found = rows(cluster, f"SELECT a::text, b::text, gone FROM read_delta('{folder}') ORDER BY 1")
    assert found == [("1.00", "1970-01-01 00:00:00", None), ("2.00", "1970-01-02 00:00:00", None)]
    writers.delta_commit(folder, metadata(field("a", "string", 1, "integer")))
    assert "from integer to string" in failure(cluster, f"SELECT * FROM read_delta('{folder}')")


def test_a_feature_that_we_lack_is_refused_by_name(cluster: Cluster, folder: Path) -> None:
    table, source = iceberg(folder, numbered(0, 3))
    original = local(table.metadata_location).read_text()
    variant = {"id": 3, "name": "v", "type": "variant", "required": False}
    for change, name in [
        (lambda it: it.update({"format-version": 4}), "version 4"),
        (lambda it: it["snapshots"][0].update({"key-id": "k"}), "encrypted"),
        (lambda it: it["schemas"][0]["fields"].append(variant), "type variant"),
    ]:
        local(table.metadata_location).write_text(original)
        edit_metadata(table, change)
        assert re.match(f"0A000 .*{name}", failure(cluster, f"SELECT * FROM {source}"))
    assert rows(cluster, f"SELECT sum(id)::int FROM {source} AS t (id int)") == [(3,)]
    local(table.metadata_location).write_text(original)
    writers.commit_deletes(table, 0, writers.delete_file(table, b"ORC", 1, None, file_format="ORC"))
    assert re.match("0A000 .*ORC", failure(cluster, f"SELECT * FROM {source}"))

    deltalake.write_deltalake(folder / "d", numbered(0, 3))
    for action, name in [
        (writers.delta_features("catalogManaged"), "catalogManaged"),
        ({"protocol": {"minReaderVersion": 4}}, "4"),
    ]:
        writers.delta_commit(folder / "d", action)
        assert re.match(f"0A000 .*{name}", failure(cluster, f"SELECT * FROM read_delta('{folder}/d')"))
    assert len(rows(cluster, f"SELECT * FROM read_delta('{folder}/d', version => 0)")) == 3


def test_a_log_that_is_damaged_or_unclear_gives_an_error_and_never_other_rows(cluster: Cluster, folder: Path) -> None:
    table, source = iceberg(folder, numbered(0, 3), numbered(3, 3))
    writers.delete_by_vector(table, writers.data_files(table)[0], [1])
    current, query = local(table.metadata_location), f"SELECT count(note) FROM {source}"
    current.write_bytes(gzip.compress(current.read_bytes()))
    snapshot = table.current_snapshot()
    needed = [current, local(snapshot.manifest_list), *(local(it.manifest_path) for it in snapshot.manifests(table.io))]
    for file in needed + list(folder.glob("s/t/data/deletes-*")):
        whole = file.read_bytes()
        # An Avro file's header ends in the same 16 bytes as each of its blocks.
        for cut in [0, 9, *([whole.index(whole[-16:]) + 16, len(whole) - 20] if file.suffix == ".avro" else [])]:
            file.write_bytes(whole[:cut])
            assert failure(cluster, query).startswith("22P04"), (file, cut)
        file.unlink()
        assert file == current or failure(cluster, query).startswith("58P01")
        file.write_bytes(whole)
    assert rows(cluster, query) == [(5,)]
    shutil.copy(current, current.with_name(current.name[:6] + "rival.metadata.json"))
    assert failure(cluster, query).startswith("55000")
    assert rows(cluster, f"SELECT count(*) FROM read_iceberg('{current}')") == [(5,)]

    for part in range(3):
        deltalake.write_deltalake(folder / "d", numbered(part, 1), mode="append")
    (folder / f"d/_delta_log/{1:020}.json").unlink()
    assert re.match("58P01 .*commit 1", failure(cluster, f"SELECT * FROM read_delta('{folder}/d')"))
    (folder / f"d/_delta_log/{1:020}.json").touch()
    assert failure(cluster, f"SELECT * FROM read_delta('{folder}/d')").startswith("22P04")
    for function in "read_delta", "read_iceberg":
        assert failure(cluster, f"SELECT * FROM {function}('{folder}/none')").startswith("58P01")


def test_no_log_leads_a_reader_out_of_its_location(cluster: Cluster, folder: Path) -> None:
    inside, secret = folder / "open", folder / "secret.parquet"
    pq.write_table(numbered(100, 3), secret)
    table, source = iceberg(inside, numbered(0, 3))
    rows(cluster, f"CREATE USER ann PASSWORD 'p'; CREATE LOCATION open URL '{inside}'")

    def as_ann(sql: str) -> Any:
        with psycopg.connect(cluster.dsn, user="ann", password="p") as connection:
            try:
                return connection.execute(sql).fetchall()
            except psycopg.Error as error:
                return error.sqlstate

    query = f"SELECT max(id) FROM {source}"
    assert as_ann(query) == "42501"
    rows(cluster, "GRANT READ ON LOCATION open TO ann")
    assert as_ann(query) == [(2,)]
    table.add_files([f"file://{secret}"])
    assert as_ann(query) == "42501"
    edit_metadata(table, lambda it: it["snapshots"][-1].update({"manifest-list": str(secret)}))
    assert as_ann(query) == "42501"

    add = {"size": secret.stat().st_size, "partitionValues": {}}
    paths = [
        str(secret),
        secret.as_uri(),
        "../../secret.parquet",
        "%2E%2E/%2E%2E/secret.parquet",
        "s3://other/a.parquet",
    ]
    vector = {"storageType": "p", "pathOrInlineDv": secret.as_uri(), "sizeInBytes": 9, "cardinality": 1}
    actions = [{"add": add | {"path": path}} for path in [*paths, "link.parquet"]]
    actions += [{"add": add | {"path": "a.parquet", "deletionVector": vector}}, {"sidecar": {"path": str(secret)}}]
    for number, action in enumerate(actions):
        deltalake.write_deltalake(inside / f"d{number}", numbered(0, 3))
        (inside / f"d{number}/link.parquet").symlink_to(secret)
        writers.delta_commit(inside / f"d{number}", action)
        refusal = "58S01" if "link" in str(action) else "42501"
        assert as_ann(f"SELECT max(id) FROM read_delta('{inside}/d{number}')") == refusal, action


def test_a_view_over_a_table_comes_back_from_a_backup(cluster: Cluster, folder: Path) -> None:
    table, source = iceberg(folder, numbered(0, 3))
    deltalake.write_deltalake(folder / "d", numbered(1, 5))
    both = f"{source} AS i (id bigint) JOIN read_delta('{folder}/d', version => 0) AS d (id int) USING (id)"
    rows(cluster, f"DROP TABLE IF EXISTS few, iceberg, delta; CREATE VIEW shared AS SELECT id FROM {both}")
    shardline(cluster, "backup", folder / "backup")
    rows(cluster, "DROP VIEW shared; DROP LOCATION lake")
    shardline(cluster, "restore", folder / "backup", "--without-rights")
    assert failure(cluster, "SELECT * FROM shared").startswith("42501")
    rows(cluster, f"CREATE LOCATION lake URL '{cluster.lake}'")
    table.append(numbered(3, 1))
    assert rows(cluster, "SELECT id FROM shared ORDER BY 1") == [(1,), (2,), (3,)]


def test_more_deleted_keys_and_files_than_fit_in_memory(cluster: Cluster, folder: Path) -> None:
    data = numbered(0, 1_200_000)
    table, source = iceberg(folder, data, **{"write.parquet.row-group-limit": 200_000})
    writers.delete_keys(table, data.slice(200_000).select(["note"]))
    table.append(data.slice(1_100_000))
    writers.delete_positions(table, [(writers.data_files(table)[0], list(range(0, 200_000, 2)))])
    wanted = [*range(1, 200_000, 2), *range(1_100_000, 1_200_000)]
    # A deleted row would make this filter fail.
    query = f"SELECT count(*), sum(id)::bigint FROM {source} WHERE 1 / (id - 500000) + 1 / (id - 2) < 9"
    assert rows(cluster, query) == [(len(wanted), sum(wanted))]

    deltalake.write_deltalake(folder / "d", numbered(0, 3))
    for part in range(10):
        writers.delta_commit(folder / "d", *({"add": {"path": f"{part}-{n}", "size": 9}} for n in range(20_000)))
    assert failure(cluster, f"SELECT * FROM read_delta('{folder}/d')").startswith("54000")
    writers.delta_commit(folder / "d", {"commitInfo": {"list": [{"a": 0}] * 600_000}})
    assert failure(cluster, f"SELECT * FROM read_delta('{folder}/d')").startswith("53200")
    assert_within_budgets(cluster)
