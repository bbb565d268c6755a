"""Loads, queries on files, exports and backups through a location, and at the end a restore.

Rows come and go in numbered batches. Every reading, be it of a table or of files, is reduced to a sum for each batch.
"""

import itertools
import json
import os
import random
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import cache
from typing import Any

import duckdb
import pyarrow.csv
import pyarrow.fs
import pyarrow.parquet
from launched import Launched
from scene import (
    IN_DOUBT,
    KEY,
    SECRET,
    Breach,
    Call,
    Client,
    Failure,
    Rows,
    Scene,
    Stage,
    command,
    maybe_before,
    plain,
    read_calls,
    surely_before,
)

SETTINGS = "SET search_path = lake"
LOADERS, KEPT_BATCHES, BAD_VALUE = 2, 3, "22P02"
SIZES = [40, 3000, 9000, 40_000, 700, 200_000, 3000]  # From an inlined commit to several row groups for each shard.
SUMS = "SELECT batch, count(*), sum(n), sum(v * (n % 7)), sum(length(pad)) FROM {} GROUP BY batch"
MARKS = "SELECT batch, 0, 0, 0, 0 FROM marks"
UNFINISHED: Rows = [["unfinished"]]


def rows_of(batch: int) -> str:
    return f"""(SELECT {batch} AS batch, range AS n, (range * 7919 + {batch}) % 10007 AS v,
        'x' || md5(range::text)[1:range % 32] AS pad FROM range({SIZES[batch % len(SIZES)]}))"""


@cache
def oracle() -> duckdb.DuckDBPyConnection:
    return duckdb.connect(config={"threads": 1})


@cache
def sums_of(batch: int) -> list[Any]:
    return plain(oracle().execute(SUMS.format(rows_of(batch))).fetchall())[0]


def is_marked(batch: int) -> bool:
    """Whether the batch shares its transactions with a small write."""
    return batch % 3 == 0


def s3(endpoint: str) -> Any:
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"  # The library is to call no address but the endpoint.
    return pyarrow.fs.S3FileSystem(
        access_key=KEY, secret_key=SECRET, region="us-east-1", endpoint_override=endpoint, allow_bucket_creation=True
    )


class Files:
    """The location, as another program sees it."""

    def __init__(self, stage: Stage) -> None:
        self.root = stage.lake.removeprefix("s3://")
        self.system = s3(stage.endpoint) if stage.endpoint else pyarrow.fs.LocalFileSystem()

    def write(self, batch: int, rng: random.Random, is_bad: bool) -> str:
        """Gives the format."""
        folder, parts, kind = f"{self.root}/in/{batch}", rng.choice([1, 3, 7]), rng.choice(["parquet", "csv"])
        if self.root.startswith("/"):
            self.system.create_dir(folder)
        kind = "csv" if is_bad else kind
        for part in range(parts):
            table = pyarrow.table(oracle().sql(f"FROM {rows_of(batch)} WHERE n % {parts} = {part}"))
            with self.system.open_output_stream(f"{folder}/{part}.{kind}") as file:
                if kind == "parquet":
                    pyarrow.parquet.write_table(table, file, row_group_size=2000)
                else:
                    pyarrow.csv.write_csv(table, file)
                    file.write(f"{batch},1,oops,x\n".encode() * (is_bad and part == parts - 1))
        return kind

    def sums(self, folder: str) -> Rows:
        listed = self.system.get_file_info(pyarrow.fs.FileSelector(f"{self.root}/{folder}", allow_not_found=True))
        paths = [it.path for it in listed if it.base_name[0] not in "._"]
        if any("export-is-unfinished" in it for it in paths):
            return UNFINISHED
        read = {"csv": pyarrow.csv.read_csv, "parquet": pyarrow.parquet.read_table}
        tables = [read[it.rpartition(".")[2]](self.system.open_input_file(it)) for it in paths]
        if not any(len(it) for it in tables):
            return []
        oracle().register("found", pyarrow.concat_tables(it for it in tables if len(it)))
        return sorted(plain(oracle().execute(SUMS.format("found")).fetchall()))


def declare(admin: Client) -> None:
    stage = admin.stage
    settings = f"(endpoint '{stage.endpoint}', access_key_id '{KEY}', secret_access_key '{SECRET}')"
    if not admin.ask("SELECT name FROM shardline.locations"):
        admin.ask(f"CREATE LOCATION lake URL '{stage.lake}' {settings if stage.endpoint else ''}")


def set_up(stage: Stage) -> None:
    admin = Client(stage, "lake", SETTINGS)
    declare(admin)
    admin.ask("""CREATE SCHEMA lake; CREATE TABLE marks (batch integer PRIMARY KEY);
        CREATE TABLE facts (n bigint, batch integer, v bigint, pad text)""")
    admin.ask(f"CREATE DERIVED TABLE batches AS {SUMS.format('facts')}")


def load(stage: Stage, position: int) -> None:
    client, files, kept = Client(stage, f"lake{position}", SETTINGS), Files(stage), []
    for batch in itertools.takewhile(lambda _: stage.goes_on(), itertools.count(position, LOADERS)):
        rng, url = client.rng, f"{stage.lake}/in/{batch}/"
        is_bad = rng.random() < 0.1
        source = f"read_{files.write(batch, rng, is_bad)}('{url}')"
        sql = rng.choice(
            [f"COPY facts FROM '{url}'"] * 2 + [f"INSERT INTO facts SELECT n, batch, v, pad FROM {source}"]
        )
        with client.call("bad load" if is_bad else "load", batch) as call:
            if is_bad:
                client.ask(f"COPY facts FROM '{url}'")
            elif is_marked(batch):
                client.ask(f"INSERT INTO marks VALUES ({batch}); {sql}")
            elif rng.random() < 0.3:
                command(client, "load", "lake.facts", url)
            else:
                call.rows, call.expected = client.ask(sql), [[sums_of(batch)[1]]]
        if call.state == "ok":
            kept.append(batch)
            with client.call("query on files") as call:
                joined = f"facts JOIN {source} f USING (batch, n, v, pad)"
                call.rows, call.expected = client.ask(SUMS.format(joined)), [sums_of(batch)]
        if len(kept) > KEPT_BATCHES:
            with client.call("unload", old := kept.pop(0)):
                client.ask(f"DELETE FROM facts WHERE batch = {old}; DELETE FROM marks WHERE batch = {old}")


def count(stage: Stage, position: int) -> None:
    client = Client(stage, f"lake{position}", SETTINGS)
    while stage.goes_on():
        with client.call("census") as call:
            client.ask(f"SET shardline.reuse = {client.rng.choice(['off', 'always'])}")
            call.rows = client.ask(f"{SUMS.format('facts')} UNION ALL {MARKS}")
        time.sleep(0.5)


def export(stage: Stage, position: int) -> None:
    """Its files are read only at the end, so that those of a node which wakes up late count too."""
    client = Client(stage, f"lake{position}", SETTINGS)
    for number in itertools.takewhile(lambda _: stage.goes_on(), itertools.count()):
        source = client.rng.choice(["facts", "facts", "(SELECT DISTINCT * FROM facts)", "(TABLE facts ORDER BY v)"])
        target = client.rng.choice(["'", "'", "' (FORMAT csv)", "all.parquet'"])
        with client.call("backup" if number % 4 == 3 else "export", number) as call:
            if call.kind == "backup":
                command(client, "backup", f"{stage.lake}/out/{number}")
            else:
                call.rows = client.ask(f"COPY {source} TO '{stage.lake}/out/{number}/{target}")
        time.sleep(0.5)


def restore(stage: Stage, backup: Call) -> None:
    """Into another cluster, of which a node is killed meanwhile."""
    cluster = Launched(stage.cluster.binary, stage.record / "restored")
    cluster.launcher("up", "--nodes", "4", "--memory", "128MiB", "--threads", "2", "--port", "0")
    try:
        admin = Client(replace(stage, cluster=cluster), "lake", SETTINGS)
        declare(admin)
        with ThreadPoolExecutor(1) as pool, admin.call("restore") as call:
            pool.submit(time.sleep, admin.rng.random())
            fault = pool.submit(cluster.inflict, "kill", admin.rng)
            try:
                command(admin, "restore", f"{stage.lake}/out/{backup.number}")
            except Failure:
                fault.result()
                if cluster.victims[0]["name"] != call.node:
                    raise
                if admin.ask("SELECT count(*) FROM shardline.tables") == [[0]]:
                    command(admin, "restore", f"{stage.lake}/out/{backup.number}")
            fault.result()
            call.rows = sorted(admin.ask(f"{SUMS.format('facts')} UNION ALL {MARKS}"))
            call.expected = sorted(backup.rows + [[it[0], 0, 0, 0, 0] for it in backup.rows if is_marked(it[0])])
    finally:
        cluster.launcher("down")


def finish(stage: Stage) -> None:
    admin, files, backups = Client(stage, "lake", SETTINGS), Files(stage), []
    admin.insist("census", f"{SUMS.format('facts')} UNION ALL {MARKS}")
    for written in (it for it in read_calls(stage.record) if it.kind in ("export", "backup")):
        with admin.call("files", written.number) as call:
            if written.kind == "export":
                call.rows = files.sums(f"out/{written.number}")
            elif (path := files.system.get_file_info(f"{files.root}/out/{written.number}/manifest.json")).is_file:
                tables = json.loads(files.system.open_input_stream(path.path).read())["tables"]
                folder = next(it["folder"] for it in tables if "facts" in it["folder"])
                call.rows = files.sums(f"out/{written.number}/{folder}")
                backups.append(call)
    if backups:
        restore(stage, backups[-1])


def judge_snapshot(read: Call, rows: Rows, loads: dict[int, Call], unloads: dict[int, Call]) -> Iterator[str]:
    present = {row[0] for row in rows if row[1]}
    if any(row != sums_of(row[0]) for row in rows if row[1]):
        yield "a batch has lost, doubled or changed rows"
    if read.kind == "census" and sorted(row[0] for row in rows if not row[1]) != sorted(filter(is_marked, present)):
        yield "half a transaction"
    if any(not maybe_before(loads.get(it), read) or surely_before(unloads.get(it), read) for it in present):
        yield "a batch is there that was deleted, or never committed"
    if any(surely_before(loads[it], read) and not maybe_before(unloads.get(it), read) for it in loads.keys() - present):
        yield "an acknowledged batch is missing"


def judge(record: list[Call]) -> Iterator[Breach]:
    loads, unloads, files = (
        {it.number: it for it in record if it.kind == kind} for kind in ("load", "unload", "files")
    )
    for call in record:
        if call.kind == "census" and call.state == "ok":
            yield from ((what, call) for what in judge_snapshot(call, call.rows, loads, unloads))
        elif call.kind == "bad load" and call.state == "ok":
            yield "a bad row was accepted", call
        elif call.kind in ("export", "backup"):
            rows = files[call.number].rows
            if call.state not in ("ok", *IN_DOUBT):
                yield from [("an export that failed has left files", call)] * bool(rows)
            elif rows == UNFINISHED:
                yield from [("an export that succeeded is unfinished", call)] * (call.state == "ok")
            elif call.state == "ok" or rows:
                yield from ((f"in files, {what}", call) for what in judge_snapshot(call, rows, loads, unloads))
                if call.rows and call.rows != [[sum(row[1] for row in rows)]]:
                    yield "an export has miscounted its rows", call


KINDS = ["load", "query on files", "unload", "census", "export", "backup", "restore"]
ERRORS: dict[str, tuple[str, ...]] = {"bad load": (BAD_VALUE,), **dict.fromkeys(KINDS, ())}
SCENE = Scene(set_up, [*[load] * LOADERS, count, export], judge, ERRORS, finish)
