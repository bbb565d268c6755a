"""What a reader of Parquet or of a lake table cannot be sure of is an error, and never fewer rows or other values."""

import base64
import datetime as dt
import json
import uuid
from pathlib import Path
from typing import Any

import deltalake
import duckdb
import lake_writers as writers
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import test_lake_tables
from conftest import Cluster
from pyiceberg.avro.file import AvroOutputFile
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
from pyiceberg.partitioning import PartitionField, PartitionSpec
from pyiceberg.schema import Schema
from pyiceberg.transforms import IdentityTransform
from pyiceberg.typedef import Record
from pyiceberg.types import LongType, NestedField, StringType, StructType
from test_files import rows
from test_lake import failure, numbered
from test_lake_appends import run
from test_lake_tables import edit_metadata, iceberg, local

cluster, folder = test_lake_tables.cluster, test_lake_tables.folder


def test_a_manifest_list_that_is_cut_between_blocks(cluster: Cluster, folder: Path, monkeypatch: Any) -> None:
    whole_block = AvroOutputFile.write_block
    monkeypatch.setattr(AvroOutputFile, "write_block", lambda file, all: [whole_block(file, [it]) for it in all])
    table, source = iceberg(folder, numbered(0, 3), numbered(3, 3), numbered(6, 3))
    query, path = f"SELECT count(*) FROM {source}", local(table.current_snapshot().manifest_list)
    # One total that is too high does not make a sound table unreadable.
    edit_metadata(table, lambda it: it["snapshots"][-1]["summary"].update({"total-records": "10"}))
    assert rows(cluster, query) == [(9,)]
    whole = path.read_bytes()
    path.write_bytes(whole[: whole.rindex(whole[-16:], 0, -16) + 16])
    assert failure(cluster, query).startswith("22P04")


def test_manifests_are_read_by_their_field_ids(cluster: Cluster, folder: Path) -> None:
    table, source = iceberg(folder, numbered(0, 3))
    writers.delete_positions(table, [(writers.data_files(table)[0], [1])])
    for path in folder.glob("s/t/metadata/*.avro"):
        renamed = path.read_bytes().replace(b'"name": "content"', b'"name": "kind_of"')
        assert renamed != path.read_bytes()
        path.write_bytes(renamed)
    assert rows(cluster, f"SELECT id FROM {source} ORDER BY 1") == [(0,), (2,)]


@pytest.mark.parametrize("odd", [2**63 + 5, "17", 1.5])
def test_a_snapshot_id_that_is_no_long(cluster: Cluster, folder: Path, odd: Any) -> None:
    table, source = iceberg(folder, numbered(0, 3))
    edit_metadata(table, lambda it: it.pop("current-snapshot-id"))
    assert rows(cluster, f"SELECT count(*) FROM {source}") == [(3,)]
    edit_metadata(table, lambda it: it.update({"current-snapshot-id": odd, "refs": {}}))
    assert failure(cluster, f"SELECT count(*) FROM {source}").startswith("22P04")


@pytest.mark.parametrize("appends", [0, 2, 4])
def test_a_folder_with_the_files_of_a_dropped_table(cluster: Cluster, folder: Path, appends: int) -> None:
    cleaning = {"write.metadata.delete-after-commit.enabled": "true", "write.metadata.previous-versions-max": "1"}
    table, source = iceberg(folder, *[numbered(0, 1)] * 6, **cleaning)
    assert rows(cluster, f"SELECT count(*) FROM {source}") == [(6,)]
    table.catalog.drop_table("s.t")
    table = table.catalog.create_table("s.t", numbered(0, 0).schema, properties=cleaning)
    for _ in range(appends):
        table.append(numbered(9, 1))
    assert failure(cluster, f"SELECT count(*) FROM {source}").startswith("55000")
    assert rows(cluster, f"SELECT count(*) FROM read_iceberg('{local(table.metadata_location)}')") == [(appends,)]


def test_a_partition_supplies_a_structs_member(cluster: Cluster, folder: Path) -> None:
    place = StructType(NestedField(3, "town", StringType()), NestedField(4, "land", StringType()))
    schema = Schema(NestedField(1, "id", LongType()), NestedField(2, "place", place))
    spec = PartitionSpec(PartitionField(4, 1000, IdentityTransform(), "land"))
    table = writers.iceberg_catalog(folder).create_table("s.t", schema, partition_spec=spec)

    def field(name: str, ty: pa.DataType, id: int) -> pa.Field:
        return pa.field(name, ty, metadata={"PARQUET:field_id": str(id)})

    def add(name: str, row: dict[str, Any], *fields: pa.Field) -> None:
        pq.write_table(pa.Table.from_pylist([row], pa.schema(fields)), path := folder / name)
        about = {"file_format": FileFormat.PARQUET, "record_count": 1, "file_size_in_bytes": path.stat().st_size}
        file = DataFile.from_args(content=DataFileContent.DATA, file_path=str(path), partition=Record("fi"), **about)
        file.spec_id = 0
        with table.transaction() as change, change.update_snapshot().fast_append() as append:
            append.append_data_file(file)

    query = f"SELECT place FROM read_iceberg('{folder}/s/t')"
    add("a.parquet", {"place": {"town": "Oulu"}}, field("place", pa.struct([field("town", pa.string(), 3)]), 2))
    assert rows(cluster, query) == [({"town": "Oulu", "land": "fi"},)]
    add("b.parquet", {"id": 1}, field("id", pa.int64(), 1))
    assert failure(cluster, query).startswith("0A000")


def test_bounds_give_way_to_the_files_of_a_wide_table(cluster: Cluster, folder: Path) -> None:
    columns = ", ".join(f"md5(n::text) AS c{at}" for at in range(200))
    options = "(FORMAT iceberg, PARTITION_BY 'n')"
    assert run(cluster, f"COPY (SELECT n, {columns} FROM generate_series(1, 1300) n) TO '{folder}/t' {options}") == 1300
    assert rows(cluster, f"SELECT n FROM read_iceberg('{folder}/t') WHERE c0 = md5('7')") == [(7,)]


def test_an_append_takes_what_an_insert_takes(cluster: Cluster, folder: Path) -> None:
    def append(columns: str) -> str:
        return str(run(cluster, f"COPY (SELECT {columns}) TO '{folder}/t' (FORMAT iceberg)"))[:5]

    assert append("current_date AS d, ARRAY[current_date] AS days, now() AS at, 'a' AS note") == "1"
    assert append("'2020-01-02' AS d, NULL AS at, '{2020-01-02}' AS days, 5 AS note") == "1"
    assert append("'01/02/2020'::text AS d") == append("ARRAY['2020-01-02'] AS days") == "42804"
    assert append("ARRAY['infinity'::date] AS days") == "0A000"
    assert rows(cluster, f"SELECT d FROM read_iceberg('{folder}/t') WHERE at IS NULL") == [(dt.date(2020, 1, 2),)]


def test_the_statistics_of_an_old_arrows_dictionary_are_not_believed(cluster: Cluster, folder: Path) -> None:
    path = folder / "a.parquet"
    pq.write_table(pa.table({"c": pa.array(["x", None] * 41).dictionary_encode()}), path)
    writer, whole = pq.read_metadata(path).created_by.encode(), path.read_bytes()
    old = b"parquet-cpp-arrow version 5.0.0".ljust(len(writer), b"0")
    # In Thrift, the count of NULLs follows this byte, and is doubled.
    path.write_bytes(whole.replace(writer, old).replace(bytes([0x36, 82]), bytes([0x36, 0])))
    assert pq.read_metadata(path).row_group(0).column(0).statistics.null_count == 0
    assert rows(cluster, f"SELECT count(*) FROM read_parquet('{path}') WHERE c IS NULL") == [(41,)]


def test_nested_values_mean_what_they_do_in_a_column_of_their_own(cluster: Cluster, folder: Path) -> None:
    id, path = uuid.uuid4(), folder / "a.parquet"
    duckdb.sql(f"SELECT [u] AS ids, {{'n': 1, 'ids': [u], 'm': map {{u: u}}}} AS s FROM (SELECT '{id}'::uuid u)").write_parquet(str(path))
    assert rows(cluster, f"SELECT * FROM read_parquet('{path}')") == [([id], {"n": 1, "ids": [str(id)], "m": {str(id): str(id)}})]

    def write_int96(moment: Any, unit: str, marks: dict[str, str]) -> None:
        moments = pa.array([[moment]], pa.list_(pa.timestamp(unit, "UTC")))
        table = pa.table({"l": moments, "s": pa.StructArray.from_arrays([moments], ["at"])})
        with pq.ParquetWriter(path, table.schema, store_schema=False, use_deprecated_int96_timestamps=True) as file:
            file.write(table)
            file.add_key_value_metadata(marks)

    query = f"SELECT l[1], (s -> 'at' ->> 0)::timestamptz FROM read_parquet('{path}')"
    for year, version in (9999, "3.5.1"), (1500, "3.5.1"), (2024, "2.4.8"):
        moment = dt.datetime(year, 5, 6, 7, 8, 9, 123456, dt.UTC)
        write_int96(moment, "us", {"org.apache.spark.version": version})
        assert rows(cluster, query) == [(moment, moment)]
    write_int96(moment.replace(year=1500), "us", {"org.apache.spark.version": "2.4.8"})
    assert "legacy calendar" in failure(cluster, query)
    write_int96(1, "ns", {})
    assert "nanoseconds" in failure(cluster, query)


def test_an_arrow_type_that_is_unknown_is_named(cluster: Cluster, folder: Path) -> None:
    table, path = pa.table({"n": [1]}), folder / "a.parquet"
    schema = table.schema.serialize().to_pybytes().replace(b"\1\x40\0\0\0", b"\1\x80\0\0\0")
    with pq.ParquetWriter(path, table.schema, store_schema=False) as file:
        file.write(table)
        file.add_key_value_metadata({"ARROW:schema": base64.b64encode(schema).decode()})
    error = failure(cluster, f"SELECT * FROM read_parquet('{path}')")
    assert error.startswith("22P04") and str(path) in error and "128 bits" in error


def test_a_partition_value_of_delta_that_is_no_string(cluster: Cluster, folder: Path) -> None:
    deltalake.write_deltalake(folder / "d", numbered(1, 1), partition_by=["id"])
    log = folder / f"d/_delta_log/{0:020}.json"
    log.write_text(log.read_text().replace(json.dumps({"id": "1"}, separators=",:"), json.dumps({"id": 1})))
    assert failure(cluster, f"SELECT id FROM read_delta('{folder}/d')").startswith("22P04")
