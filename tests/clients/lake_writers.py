"""Deletes that Spark and Flink write, and that pyiceberg and deltalake can at most read."""

import json
import struct
import time
import uuid
import zlib
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg.avro.file import AvroOutputFile
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.io.pyarrow import schema_to_pyarrow
from pyiceberg.manifest import (
    DataFile,
    DataFileContent,
    FileFormat,
    ManifestContent,
    ManifestEntry,
    ManifestEntryStatus,
    ManifestWriterV2,
    write_manifest_list,
)
from pyiceberg.table import Table
from pyiceberg.table.snapshots import Operation, Snapshot, Summary
from pyiceberg.table.update import AddSnapshotUpdate, SetSnapshotRefUpdate
from pyiceberg.typedef import Record
from pyroaring import BitMap

PATH_ID, POSITION_ID = 2147483546, 2147483545


def iceberg_catalog(folder: Path) -> SqlCatalog:
    folder.mkdir(parents=True, exist_ok=True)
    catalog = SqlCatalog("lake", uri=f"sqlite:///{folder}/catalog.db", warehouse=f"file://{folder}")
    catalog.create_namespace_if_not_exists("s")
    return catalog


def data_files(table: Table) -> list[DataFile]:
    """Those of the current snapshot, in an order that does not depend on their random names."""
    snapshot = table.current_snapshot()
    manifests = [it for it in (snapshot.manifests(table.io) if snapshot else []) if it.content == ManifestContent.DATA]
    entries = [entry for it in manifests for entry in it.fetch_manifest_entry(table.io)]
    entries.sort(key=lambda it: (it.sequence_number, str(it.data_file.partition)))
    return [entry.data_file for entry in entries]


class DeleteManifestWriter(ManifestWriterV2):
    """With the fields of format version 3, which locate a deletion vector."""

    def content(self) -> ManifestContent:
        return ManifestContent.DELETES

    @property
    def _meta(self) -> dict[str, str]:
        return super()._meta | {"content": "deletes"}

    def new_writer(self) -> AvroOutputFile[ManifestEntry]:
        return AvroOutputFile(self._output_file, self._with_partition(3), "manifest_entry", metadata=self._meta)


def commit_deletes(table: Table, spec: int, *files: DataFile) -> None:
    parent, metadata = table.current_snapshot(), table.metadata
    assert parent is not None
    number, sequence = metadata.new_snapshot_id(), metadata.next_sequence_number()
    names = [f"{uuid.uuid4()}-m0", f"snap-{number}-0-{uuid.uuid4()}"]
    manifest, listing = (table.io.new_output(f"{table.location()}/metadata/{name}.avro") for name in names)
    with DeleteManifestWriter(table.specs()[spec], table.schema(), manifest, number, "deflate") as writer:
        for file in files:
            writer.add(ManifestEntry.from_args(status=ManifestEntryStatus.ADDED, snapshot_id=number, data_file=file))
    with write_manifest_list(2, listing, number, parent.snapshot_id, sequence, "deflate") as list_writer:
        list_writer.add_manifests([*parent.manifests(table.io), writer.to_manifest_file()])
    snapshot = Snapshot(
        snapshot_id=number,
        parent_snapshot_id=parent.snapshot_id,
        sequence_number=sequence,
        manifest_list=listing.location,
        summary=Summary(Operation.DELETE, **(parent.summary.additional_properties if parent.summary else {})),
        schema_id=metadata.current_schema_id,
    )
    head = SetSnapshotRefUpdate(snapshot_id=number, ref_name="main", type="branch")
    table._do_commit((AddSnapshotUpdate(snapshot=snapshot), head), ())


def delete_file(table: Table, body: bytes, rows: int, beside: DataFile | None, **fields: Any) -> DataFile:
    path = f"{table.location()}/data/deletes-{uuid.uuid4()}.parquet"
    with table.io.new_output(path).create() as output:
        output.write(body)
    fields = {"file_format": FileFormat.PARQUET, "content": DataFileContent.POSITION_DELETES} | fields
    partition = beside.partition if beside else Record()
    return DataFile.from_args(
        3, file_path=path, file_size_in_bytes=len(body), record_count=rows, partition=partition, **fields
    )


def parquet(rows: pa.Table) -> bytes:
    sink = pa.BufferOutputStream()
    pq.write_table(rows, sink, row_group_size=max(7, len(rows) // 10))
    return sink.getvalue().to_pybytes()


def delete_positions(table: Table, deleted: list[tuple[DataFile, list[int]]], has_bounds: bool = True) -> None:
    """The files are of one partition."""
    pairs = sorted((file.file_path, position) for file, positions in deleted for position in positions)
    columns = [("file_path", pa.string(), PATH_ID), ("pos", pa.int64(), POSITION_ID)]
    schema = pa.schema(pa.field(name, ty, False, {"PARQUET:field_id": str(id)}) for name, ty, id in columns)
    body, first = parquet(pa.table(list(zip(*pairs, strict=True)), schema=schema)), deleted[0][0]
    bounds = {"lower_bounds": {PATH_ID: pairs[0][0].encode()}, "upper_bounds": {PATH_ID: pairs[-1][0].encode()}}
    commit_deletes(table, first.spec_id, delete_file(table, body, len(pairs), first, **(bounds if has_bounds else {})))


def delete_keys(table: Table, keys: pa.Table, beside: DataFile | None = None) -> None:
    """In the partition of a file, or else in all. The table's first spec must then be unpartitioned."""
    schema = table.schema().select(*keys.column_names)
    wanted = schema_to_pyarrow(schema)
    fields = {"content": DataFileContent.EQUALITY_DELETES, "equality_ids": [it.field_id for it in schema.fields]}
    file = delete_file(table, parquet(keys.select(wanted.names).cast(wanted)), len(keys), beside, **fields)
    commit_deletes(table, beside.spec_id if beside else 0, file)


def vector(positions: list[int]) -> bytes:
    bitmap = BitMap(positions)
    bitmap.run_optimize()
    return struct.pack("<IQI", 1681511377, 1, 0) + bitmap.serialize()


def framed(body: bytes) -> bytes:
    return struct.pack(">I", len(body)) + body + struct.pack(">I", zlib.crc32(body))


def delete_by_vector(table: Table, file: DataFile, positions: list[int]) -> None:
    blob, properties = framed(vector(positions)), {"referenced-data-file": file.file_path}
    about = {"type": "deletion-vector-v1", "fields": [POSITION_ID], "snapshot-id": -1, "sequence-number": -1}
    about |= {"offset": 4, "length": len(blob), "properties": properties | {"cardinality": str(len(positions))}}
    footer = json.dumps({"blobs": [about]}).encode()
    body = b"PFA1" + blob + b"PFA1" + footer + struct.pack("<II", len(footer), 0) + b"PFA1"
    place = {"referenced_data_file": file.file_path, "content_offset": 4, "content_size_in_bytes": len(blob)}
    commit_deletes(
        table, file.spec_id, delete_file(table, body, len(positions), file, file_format=FileFormat.PUFFIN, **place)
    )


def z85(body: bytes) -> str:
    digits = "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ.-:+=^!/*?&<>()[]{}@%$#"
    words = struct.iter_unpack(">I", body + bytes(-len(body) % 4))
    return "".join(digits[word // 85**place % 85] for (word,) in words for place in range(4, -1, -1))


def delta_actions(folder: Path, kind: str) -> list[dict[str, Any]]:
    """All of this kind that the commits have, from the oldest."""
    lines = (line for file in sorted(folder.glob("_delta_log/" + "?" * 20 + ".json")) for line in file.open())
    return [action[kind] for action in map(json.loads, lines) if kind in action]


def delta_commit(folder: Path, *actions: dict[str, Any]) -> None:
    version = 1 + max((int(it.name[:20]) for it in folder.glob("_delta_log/0*.json")), default=-1)
    (folder / "_delta_log").mkdir(parents=True, exist_ok=True)
    (folder / f"_delta_log/{version:020}.json").write_text("\n".join(map(json.dumps, actions)))


def delta_features(*names: str) -> dict[str, Any]:
    return {
        "protocol": {"minReaderVersion": 3, "minWriterVersion": 7, "readerFeatures": names, "writerFeatures": names}
    }


def delta_delete_by_vector(folder: Path, add: dict[str, Any], positions: list[int], storage: str) -> dict[str, Any]:
    """Replaces the file's vector, and gives its new action."""
    body, name = vector(positions), uuid.uuid4()
    path = folder / f"xy/deletion_vector_{name}.bin"
    path.parent.mkdir(exist_ok=True)
    path.write_bytes(b"\1" + framed(vector([0])) + framed(body))
    text = {"i": z85(body), "u": "xy" + z85(name.bytes), "p": path.as_uri()}[storage]
    descriptor = {
        "storageType": storage,
        "pathOrInlineDv": text,
        "sizeInBytes": len(body),
        "cardinality": len(positions),
    }
    new = add | {"deletionVector": descriptor | ({} if storage == "i" else {"offset": 1 + len(framed(vector([0])))})}
    old = {key: add[key] for key in ["path", "deletionVector", "dataChange"] if add.get(key) is not None}
    delta_commit(folder, {"add": new}, {"remove": old | {"deletionTimestamp": int(time.time() * 1000)}})
    return new
