"""Random histories of Iceberg and Delta tables must give the rows that their writers' own readers give.

LAKE_SEEDS=100 tries more of them.
"""

import datetime as dt
import json
import operator
import os
import random
import uuid
from collections import Counter
from collections.abc import Callable, Iterator
from decimal import Decimal
from pathlib import Path
from typing import Any

import deltalake
import lake_writers as writers
import psycopg
import pyarrow as pa
import pytest
from conftest import Cluster
from pyiceberg import transforms, types
from pyiceberg.expressions import And, GreaterThanOrEqual, LessThan
from pyiceberg.io.pyarrow import schema_to_pyarrow
from pyiceberg.table import Table

SEEDS, STEPS = range(int(os.environ.get("LAKE_SEEDS", "3"))), 14
TEXTS = ["a", "b", "a b/c=%20", "é", "🦀", "a" * 70, "a" * 70 + "z", "a" * 15 + "🦀🦀", "NULL", "Z"]
COMPARISONS = {"=": operator.eq, "<": operator.lt, ">": operator.gt, "<=": operator.le, ">=": operator.ge}
PLAIN = {
    "n": pa.int32(),
    "f": pa.float32(),
    "flag": pa.bool_(),
    "note": pa.string(),
    "day": pa.date32(),
    "price": pa.decimal128(9, 2),
    "large": pa.decimal128(30, 4),
    "moment": pa.timestamp("us"),
    "instant": pa.timestamp("us", "UTC"),
    "raw": pa.binary(),
}
NESTED = {
    "list": pa.list_(pa.int32()),
    "map": pa.map_(pa.string(), pa.int64()),
    "part": pa.struct({"x": pa.int32(), "y": pa.string(), "deep": pa.list_(pa.struct({"u": pa.int32()}))}),
}
Row = dict[str, Any]


@pytest.fixture(scope="module")
def connection(
    start_cluster: Callable[..., Cluster], tmp_path_factory: pytest.TempPathFactory
) -> Iterator[psycopg.Connection]:
    with psycopg.connect(start_cluster("--memory", "128MiB", "--threads", "2").dsn, autocommit=True) as connection:
        # The columns of a table change under the same text.
        connection.prepare_threshold = None
        connection.folder = tmp_path_factory.mktemp("lake")
        connection.execute(f"CREATE LOCATION lake URL '{connection.folder}'; SET TIME ZONE 'Asia/Tokyo'")
        yield connection


def value(dice: random.Random, ty: pa.DataType, near: int) -> Any:
    """Those of one write lie together, so that bounds rule files out."""
    number = near + dice.randrange(3)
    time = dt.datetime(1969, 12, 30) + dt.timedelta(hours=17 * number, microseconds=dice.choice([0, 999, 500_001]))
    if dice.random() < 0.15:
        return None
    if pa.types.is_struct(ty):
        return {field.name: value(dice, field.type, near) for field in ty}
    if pa.types.is_map(ty):
        return [(key, value(dice, ty.item_type, near)) for key in dice.sample(TEXTS, dice.randrange(3))]
    if pa.types.is_list(ty) or pa.types.is_large_list(ty):
        return [value(dice, ty.value_type, near) for _ in range(dice.randrange(3))]
    if pa.types.is_decimal(ty):
        return Decimal(number * (10 ** (ty.precision - 4) + 1)).scaleb(-ty.scale)
    if pa.types.is_timestamp(ty):
        return time.replace(tzinfo=dt.UTC) if ty.tz else time
    return {
        "bool": number % 2 == 0,
        "float": number / 4,
        "double": number / 4,
        "string": TEXTS[number % len(TEXTS)],
        "binary": bytes([number % 256, 0]),
        "date32[day]": time.date(),
        "time64[us]": time.time(),
        "extension<arrow.uuid>": uuid.UUID(int=number % 4 << 126).bytes,
    }.get(str(ty).removeprefix("large_"), number)


def batch(dice: random.Random, schema: pa.Schema, step: int) -> pa.Table:
    near, ids = dice.randrange(-20, 20), range(100 * step, 100 * step + dice.randrange(1, 40))
    column = lambda field: ids if field.name == "id" else [value(dice, field.type, near) for _ in ids]  # noqa: E731
    return pa.table([pa.array(column(field), field.type) for field in schema], schema=schema)


def comparable(rows: list[Row]) -> Counter[str]:
    def plain(it: Any) -> Any:
        return it.astimezone(dt.UTC).isoformat() if isinstance(it, dt.datetime) and it.tzinfo else str(it)

    return Counter(json.dumps(row, default=plain, sort_keys=True) for row in rows)


def check(connection: psycopg.Connection, dice: random.Random, source: str, table: pa.Table) -> None:
    """All rows, those that some conditions keep, and those that a join's keys do."""

    def read(sql: str, *parameters: Any) -> list[Row]:
        return connection.cursor(row_factory=psycopg.rows.dict_row).execute(sql, parameters or None).fetchall()

    rows = table.to_pylist(maps_as_pydicts="strict")
    assert comparable(read(f"SELECT * FROM {source}")) == comparable(rows)
    assert read(f"SELECT count(*) FROM {source}") == [{"count": len(rows)}]
    plain = [field.name for field in table.schema if not pa.types.is_nested(field.type)]
    for name in dice.sample(plain, 5) if rows else []:
        key, sign = dice.choice(rows)[name], dice.choice(["=", *COMPARISONS])
        if key is None:
            found, wanted = (
                read(f'SELECT id FROM {source} WHERE "{name}" IS NULL'),
                [r for r in rows if r[name] is None],
            )
        else:
            wanted = [row for row in rows if row[name] is not None and COMPARISONS[sign](row[name], key)]
            found = read(f'SELECT id FROM {source} WHERE "{name}" {sign} %s', key)
        assert sorted(row["id"] for row in found) == sorted(row["id"] for row in wanted), (name, sign, key)
        chosen = dice.choice(rows)["id"]
        keys = [row[name] for row in rows if row["id"] == chosen and row[name] is not None]
        found = read(f'SELECT a.id FROM {source} a JOIN {source} b USING ("{name}") WHERE b.id = {chosen}')
        assert sorted(row["id"] for row in found) == sorted(r["id"] for r in rows for key in keys if r[name] == key)


def change_schema(dice: random.Random, table: Table, step: int) -> None:
    schema, sources = table.schema(), {field.source_id for spec in table.specs().values() for field in spec.fields}
    free = [it.name for it in schema.fields if it.name != "id" and it.field_id not in sources]
    struct = next((it for it in schema.fields if it.field_type.is_struct), None)
    wider = {"int": types.LongType(), "float": types.DoubleType(), "decimal(9, 2)": types.DecimalType(20, 2)}
    name, other = dice.sample(free, 2)
    with table.update_schema() as update:
        match dice.choice(["swap", "renew", "widen", "move", "nested"]):
            case "swap":
                update.rename_column(name, f"c{step}").rename_column(other, name)
            case "renew":
                update.delete_column(name).add_column(name, types.IntegerType())
            case "widen":
                for field in schema.fields:
                    if str(field.field_type) in wider and dice.random() < 0.7:
                        update.update_column(field.name, wider[str(field.field_type)])
            case "nested" if struct:
                first, second = (it.name for it in struct.field_type.fields[:2])
                update.delete_column((struct.name, first)).rename_column((struct.name, second), f"m{step}")
                update.add_column((struct.name, first), types.StringType())
            case _:
                update.move_first(name)


def change_partitions(dice: random.Random, table: Table, step: int) -> None:
    identity, bucket, cut = (
        transforms.IdentityTransform(),
        transforms.BucketTransform(3),
        transforms.TruncateTransform(5),
    )
    choices = {"int": [identity, bucket, cut], "long": [bucket], "string": [identity, bucket, cut]}
    choices |= {"date": [identity, transforms.MonthTransform(), bucket], "boolean": [identity]}
    choices |= {"timestamptz": [identity, transforms.DayTransform()], "decimal(9, 2)": [identity, bucket]}
    used = {field.source_id for spec in table.specs().values() for field in spec.fields}
    fields = [it for it in table.schema().fields if str(it.field_type) in choices and it.field_id not in used]
    with table.update_spec() as update:
        for old in table.spec().fields[:-1]:
            update.remove_field(old.name)
        for field in dice.sample(fields, min(1, len(fields))):
            update.add_field(field.name, dice.choice(choices[str(field.field_type)]), f"p{step}")


@pytest.mark.parametrize("seed", SEEDS)
def test_iceberg(connection: psycopg.Connection, seed: int) -> None:
    dice, version = random.Random(seed), 1 if seed % 3 == 2 else 2
    schema = pa.schema({"id": pa.int64(), "time": pa.time64("us"), "key": pa.uuid()} | PLAIN | NESTED)
    properties = {"format-version": version, "write.parquet.row-group-limit": 10}
    properties |= {"commit.manifest-merge.enabled": str(seed % 2 == 1), "commit.manifest.min-count-to-merge": 2}
    table = writers.iceberg_catalog(connection.folder / f"i{seed}").create_table("s.t", schema, properties=properties)
    folder = table.location().removeprefix("file://")
    check(connection, dice, f"read_iceberg('{folder}')", table.scan().to_arrow())
    for step in range(STEPS):
        first, files = dice.randrange(100 * step + 1), writers.data_files(table)
        some = And(GreaterThanOrEqual("id", first // 100 * 100 + dice.randrange(9)), LessThan("id", first + 20))
        new = batch(dice, schema_to_pyarrow(table.schema()), step)
        match dice.choice(["append", "append", "delete", "overwrite", "schema", "schema", "spec", "positions"]):
            case "delete" if files:
                table.delete(some)
            case "overwrite" if files:
                table.overwrite(new, some)
            case "schema" if files:
                change_schema(dice, table, step)
            case "spec":
                change_partitions(dice, table, step)
                table.append(batch(dice, schema_to_pyarrow(table.schema()), step))
            case "positions" if files and version == 2:
                one = dice.choice(files)
                alike = [it for it in files if (it.spec_id, it.partition) == (one.spec_id, one.partition)][:3]
                chosen = [(it, dice.sample(range(it.record_count), 1 + it.record_count // 3)) for it in alike]
                writers.delete_positions(table, chosen, has_bounds=dice.random() < 0.5)
            case _:
                table.append(new)
        if step % 3 == 1:
            check(connection, dice, f"read_iceberg('{folder}')", table.scan().to_arrow())
    for number in [it.snapshot_id for it in dice.sample(table.snapshots(), 2)]:
        source = f"read_iceberg('{table.metadata_location.removeprefix('file://')}', snapshot_id => {number})"
        check(connection, dice, source, table.scan(snapshot_id=number).to_arrow())


def delta_rows(folder: Path, version: int | None = None) -> pa.Table:
    query = deltalake.QueryBuilder().register("t", deltalake.DeltaTable(folder, version))
    return pa.RecordBatchReader.from_stream(query.execute("SELECT * FROM t")).read_all()


@pytest.mark.parametrize("seed", SEEDS)
def test_delta(connection: psycopg.Connection, seed: int) -> None:
    dice, folder = random.Random(seed), connection.folder / f"d{seed}"
    schema = pa.schema({"id": pa.int64(), "small": pa.int8()} | PLAIN | NESTED)
    partitions = dice.sample(["n", "note", "day", "flag", "instant", "moment", "small"], seed % 3)
    settings = {"delta.checkpointInterval": "5"} | ({"delta.columnMapping.mode": "name"} if seed % 2 else {})
    deltalake.write_deltalake(folder, batch(dice, schema, 0), partition_by=partitions, configuration=settings)
    for step in range(1, STEPS):
        table, first = deltalake.DeltaTable(folder), dice.randrange(100 * step)
        some = f"id BETWEEN {first // 100 * 100 + dice.randrange(9)} AND {first + 20}"
        match dice.choice(
            ["append", "append", "delete", "update", "column", "compact", "checkpoint", "restore", "all"]
        ):
            case "delete":
                table.delete(some)
            case "update":
                table.update(predicate=some, updates={"n": "n + 7"})
            case "column" if seed % 2 == 0:
                schema = schema.append(pa.field(f"c{step}", dice.choice(list(PLAIN.values()))))
                deltalake.write_deltalake(folder, batch(dice, schema, step), mode="append", schema_mode="merge")
            case "compact" if seed % 2 == 0:
                table.optimize.compact()
            case "checkpoint":
                table.create_checkpoint()
            case "restore" if table.version() > 1:
                table.restore(dice.randrange(table.version()))
                schema = pa.schema(schema.field(it.name) for it in table.schema().fields)
            case "all" if step % 2:
                deltalake.write_deltalake(folder, batch(dice, schema, step), mode="overwrite")
            case _:
                deltalake.write_deltalake(folder, batch(dice, schema, step), mode="append")
        if step % 3 == 1:
            check(connection, dice, f"read_delta('{folder}')", delta_rows(folder))
    for version in dice.sample(range(deltalake.DeltaTable(folder).version()), 2):
        check(connection, dice, f"read_delta('{folder}', version => {version})", delta_rows(folder, version))


@pytest.mark.parametrize("seed", SEEDS)
def test_deletion_vectors(connection: psycopg.Connection, seed: int) -> None:
    dice, folder = random.Random(seed), connection.folder / f"v{seed}"
    schema = pa.schema({"id": pa.int64()} | {name: ty for name, ty in PLAIN.items() if name != "moment"})
    iceberg = writers.iceberg_catalog(folder).create_table(
        "s.t", schema, properties={"write.parquet.row-group-limit": 7}
    )
    for step in range(3):
        rows = batch(dice, schema, step)
        deltalake.write_deltalake(folder / "delta", rows, mode="append")
        iceberg.append(rows)
    writers.delta_commit(folder / "delta", writers.delta_features("deletionVectors"))
    adds = writers.delta_actions(folder / "delta", "add")
    for step in range(6):
        at = dice.randrange(len(adds))
        count = json.loads(adds[at]["stats"])["numRecords"]
        positions = dice.sample(range(count), dice.randint(1, count))
        adds[at] = writers.delta_delete_by_vector(folder / "delta", adds[at], positions, "uip"[step % 3])
        if step == 3:
            deltalake.DeltaTable(folder / "delta").create_checkpoint()
        check(connection, dice, f"read_delta('{folder}/delta')", delta_rows(folder / "delta"))
    for file in writers.data_files(iceberg)[1:]:
        positions = dice.sample(range(file.record_count), dice.randint(1, file.record_count))
        writers.delete_positions(iceberg, [(file, positions[:1])])
        writers.delete_by_vector(iceberg, file, positions)
    check(connection, dice, f"read_iceberg('{folder}/s/t')", iceberg.scan().to_arrow())


@pytest.mark.parametrize("seed", SEEDS)
def test_equality_deletes(connection: psycopg.Connection, seed: int) -> None:
    """pyiceberg cannot read these, so the rows are kept beside the table. Each is with its partition, if it has one."""
    dice, folder = random.Random(seed), connection.folder / f"e{seed}"
    schema = pa.schema({"id": pa.int64()} | PLAIN)
    table, kept = writers.iceberg_catalog(folder).create_table("s.t", schema), []
    for step in range(STEPS):
        if step == 5:
            table.update_spec().add_identity("flag").commit()
        if step == 9:
            table.update_schema().update_column("n", types.LongType()).commit()
        if step < 2 or dice.random() < 0.5 or not kept:
            again = batch(random.Random(dice.randrange(3)), schema, step)
            table.append(again)
            kept += [(row, (row["flag"],) if step >= 5 else None) for row in again.to_pylist()]
            continue
        names = dice.choice([["id"], ["n"], ["n", "note"], ["flag", "price", "instant"], ["day", "raw"]])
        keys = [{name: row[name] for name in names} for row, _ in dice.choices(kept, k=2)]
        beside = dice.choice([None, *(it for it in writers.data_files(table) if it.spec_id == 1)])
        writers.delete_keys(table, pa.Table.from_pylist(keys, pa.schema(map(schema.field, names))), beside)
        reached = [it for it in kept if beside is None or it[1] == (beside.partition[0],)]
        kept = [it for it in kept if it not in reached or {name: it[0][name] for name in names} not in keys]
        check(connection, dice, f"read_iceberg('{folder}/s/t')", pa.Table.from_pylist([it[0] for it in kept], schema))
    table.update_schema().delete_column("n").delete_column("day").commit()
    left = pa.Table.from_pylist([it[0] for it in kept], schema).drop_columns(["n", "day"])
    check(connection, dice, f"read_iceberg('{folder}/s/t')", left)
