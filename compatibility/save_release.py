#!/usr/bin/env python3
"""Saves what a release stores, in releases/COMMIT, so that tests can hold every later build to it. See README.md."""

import argparse
import contextlib
import fcntl
import json
import os
import shutil
import signal
import subprocess
import tarfile
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypedDict

import psycopg

HERE = Path(__file__).resolve().parent
STORED_FORMATS = ("catalog", "segment", "launcher", "backup")
SYSTEM_VIEWS = (
    "advice", "definitions", "memory", "moves", "nodes", "queries", "replication", "shards", "tables", "transactions",
    "users", "roles", "bookmarks", "derived", "history", "locations", "resource_groups", "audit",
    "subscriptions", "past_states",
)

# A voter cuts its log once it has 2,048 entries, and each commit makes two.
COMMITS_TO_TRIM_LOG = 1100

# On a small cluster, only the tables after so many are narrow.
WIDE_TABLES = 256

# So many at once share packs, if each is too large to be inlined.
PARALLEL_LOADS = 4
LOADED_ROWS = 400
LONG_TEXT = "x" * 1000

PATIENCE_SECONDS = 300


class Node(TypedDict):
    name: str
    pid: int
    dsn: str


class Cluster:
    """A local cluster of the release's build."""

    def __init__(self, binary: Path, scratch: Path) -> None:
        self.binary, self.dir, self.gates = binary, scratch / "cluster", scratch / "gates"
        self.gates.mkdir()

    def shardline(self, *arguments: str | Path) -> bytes:
        return subprocess.check_output([self.binary, *arguments], env=os.environ | {"SHARDLINE_GATES": str(self.gates)})

    def launcher(self, arguments: str) -> None:
        self.shardline("cluster", *arguments.split(), "--dir", self.dir)

    def nodes(self) -> list[Node]:
        nodes: list[Node] = json.loads((self.dir / "cluster.json").read_bytes())["nodes"]
        return nodes

    def connect(self) -> psycopg.Connection:
        return psycopg.connect(self.nodes()[0]["dsn"], autocommit=True, prepare_threshold=None)

    def settle(self) -> None:
        with self.connect() as client:
            unsettled = """SELECT 1 FROM shardline.moves UNION SELECT 1 FROM shardline.shards WHERE state <> 'ready'
                           UNION SELECT 1 FROM shardline.nodes WHERE replicas = 0"""
            wait_until("the shards have moved", lambda: not rows(client, unsettled))

    def kill(self) -> None:
        for node in self.nodes():
            os.kill(node["pid"], signal.SIGKILL)
        for node in self.nodes():
            with open(self.dir / "locks" / node["name"]) as lock:
                fcntl.flock(lock, fcntl.LOCK_EX)


def wait_until(what: str, holds: Callable[[], bool]) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not holds():
        if time.monotonic() > deadline:
            raise TimeoutError(f"it never happened that {what}")
        time.sleep(0.1)


def rows(client: psycopg.Connection, sql: str) -> list[str]:
    """Each row as the server's text of its values, in the form that tests/harness.rs gives."""
    result = client.execute(sql).pgresult
    assert result is not None
    values = ([result.get_value(row, at) for at in range(result.nfields)] for row in range(result.ntuples))
    return sorted("|".join("NULL" if value is None else value.decode() for value in row) for row in values)


def answers(client: psycopg.Connection) -> dict[str, list[str]]:
    """All rows of every table and view, by the query that gives them."""
    with_rows = "kind IN ('table', 'view', 'materialized view') AND name <> 'incomplete'"
    relations = client.execute(f"SELECT schema, name FROM shardline.definitions WHERE {with_rows}").fetchall()
    queries = (f"SELECT * FROM {psycopg.sql.Identifier(*name).as_string()}" for name in relations)
    return {query: rows(client, query) for query in queries}


def pack(folder: Path, expected: dict[str, list[str]], archive: Path) -> None:
    def anonymous(member: tarfile.TarInfo) -> tarfile.TarInfo | None:
        member.uid, member.gid, member.uname, member.gname = 0, 0, "", ""
        return None if member.name.endswith(".log") else member

    (folder / "answers.json").write_text(json.dumps(expected, indent=0))
    for layout in folder.glob("cluster.json"):
        # The launcher works the paths out again wherever it finds the directory.
        layout.write_text(layout.read_text().replace(f"{folder}/", ""))
    with tarfile.open(archive, "w:xz", preset=9) as tar:
        for path in sorted(folder.iterdir()):
            tar.add(path, path.name, filter=anonymous)


def save_backup(cluster: Cluster, client: psycopg.Connection, release: Path) -> None:
    folder = cluster.dir.with_name("backup")
    cluster.shardline("backup", folder, "--dsn", cluster.nodes()[0]["dsn"])
    pack(folder, answers(client), release / "backup.tar.xz")


def miss_a_partition(cluster: Cluster) -> None:
    """Makes a table that cannot be read, since a dump failed to attach its partition."""
    with cluster.connect() as dump:
        dump.execute("SET check_function_bodies = false; CREATE TABLE incomplete (id integer) PARTITION BY LIST (id)")
        with contextlib.suppress(psycopg.errors.UndefinedTable):
            dump.execute("ALTER TABLE ONLY public.incomplete ATTACH PARTITION public.refused FOR VALUES IN (1)")


def make_narrow_table(client: psycopg.Connection) -> None:
    client.execute("CREATE TABLE packed (id integer, note text) DISTRIBUTED BY (id)")
    for _ in range(WIDE_TABLES):
        client.execute("CREATE TABLE passing (id integer)")
        client.execute("DROP TABLE passing")
    client.execute("CREATE TABLE narrow (id integer, note text) DISTRIBUTED BY (id)")
    client.execute(f"INSERT INTO narrow SELECT n, 'row ' || n FROM generate_series(1, {LOADED_ROWS}) n")
    segments = "SELECT segments FROM shardline.tables WHERE name = 'narrow'"
    wait_until("its rows are flushed", lambda: rows(client, segments) != ["0"])
    assert rows(client, segments) == ["1"], "the table is not narrow"
    client.execute("DELETE FROM narrow WHERE id % 50 = 0")


def load_into_packs(cluster: Cluster) -> None:
    """Compaction is held, since it would write these segments again, each to a file of its own."""
    (cluster.gates / "compact").touch()
    all_have_begun = threading.Barrier(PARALLEL_LOADS)

    def load(number: int) -> None:
        with cluster.connect() as client, client.cursor().copy("COPY packed FROM STDIN") as copy:
            all_have_begun.wait()
            for row in range(LOADED_ROWS):
                copy.write_row((number * LOADED_ROWS + row, LONG_TEXT))

    def has_packs() -> bool:
        with ThreadPoolExecutor(PARALLEL_LOADS) as pool:
            list(pool.map(load, range(PARALLEL_LOADS)))
        return any(cluster.dir.glob("**/*.pack"))

    wait_until("a load makes a pack", has_packs)


def save_system_columns(client: psycopg.Connection, release: Path) -> None:
    """A stored view finds the columns of a system view by position, so their order is a part of the format."""
    described = {view: client.execute(f"SELECT * FROM shardline.{view}").description or [] for view in SYSTEM_VIEWS}
    lines = (f"{view}: {' '.join(column.name for column in columns)}\n" for view, columns in described.items())
    (release / "system_columns").write_text("".join(lines))


def save_killed(cluster: Cluster, client: psycopg.Connection, release: Path) -> None:
    """Several nodes, killed during a move, a drain and a transaction. The Raft log reaches back to its first entry."""
    shards = "SELECT DISTINCT shard FROM shardline.shards"
    unsplit = len(rows(client, shards))
    cluster.launcher("add --nodes 2")
    wait_until("a shard is split", lambda: len(rows(client, shards)) > unsplit)
    cluster.settle()
    # The split has rewritten the segments, so these are the deletion vectors and short segments that remain.
    client.execute("DELETE FROM every_type WHERE id % 41 = 0; ALTER TABLE ledger ADD COLUMN remark text")
    (cluster.gates / "complete").touch()
    cluster.launcher("add --nodes 1")
    client.execute("DRAIN NODE 'n4'")
    wait_until("a move is held", lambda: any(cluster.gates.glob("complete.*")))
    load_into_packs(cluster)
    uncommitted = cluster.connect()
    uncommitted.execute("BEGIN; INSERT INTO ledger VALUES (0, 'never committed'); DELETE FROM every_type")
    client.execute("INSERT INTO ledger VALUES (101, 'a1', 'the last commit')")
    assert rows(client, "SELECT shard FROM shardline.moves"), "no move is under way"
    expected = answers(client)
    cluster.kill()
    uncommitted.close()
    pack(cluster.dir, expected, release / "killed.tar.xz")
    for gate in ("complete", "compact"):
        (cluster.gates / gate).unlink()


def save_stopped(cluster: Cluster, release: Path) -> None:
    """One node, stopped in good order. The start of the Raft log is only in a snapshot."""
    cluster.launcher("up")
    with cluster.connect() as client:
        client.execute("DROP BOOKMARK sampled")  # A drain would wait for it.
    for node in cluster.nodes()[1:]:
        cluster.launcher(f"drain --node {node['name']}")
    with cluster.connect() as client:
        for number in range(COMMITS_TO_TRIM_LOG):
            client.execute(f"CREATE OR REPLACE VIEW replaced AS SELECT {number} AS number")
        client.execute("CREATE BOOKMARK sampled")
        expected = answers(client)
    cluster.launcher("down")
    pack(cluster.dir, expected, release / "stopped.tar.xz")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("commit", help="the release's short hash")
    parser.add_argument("binary", type=Path, help="a build of that commit")
    parser.add_argument("--backup-only", action="store_true", help="for a build whose directories need not open later")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        release = Path(scratch, "release")
        release.mkdir()
        cluster = Cluster(arguments.binary.resolve(), Path(scratch).resolve())
        cluster.launcher("up --nodes 2 --port 0 --memory 256MiB --threads 2")
        try:
            client = cluster.connect()
            for transaction in (HERE / "sample.sql").read_text(encoding="utf-8").split("\n\n"):
                client.execute(transaction)
            make_narrow_table(client)
            save_backup(cluster, client, release)
            if not arguments.backup_only:
                (release / "formats").write_bytes(cluster.shardline("formats"))
                for name in ["wire", *STORED_FORMATS]:
                    show = ["git", "-C", str(HERE), "show", f"{arguments.commit}:./{name}.txt"]
                    (release / f"{name}.txt").write_bytes(subprocess.check_output(show))
                save_system_columns(client, release)
                miss_a_partition(cluster)
                save_killed(cluster, client, release)
                save_stopped(cluster, release)
        finally:
            cluster.launcher("down")
        shutil.copytree(release, HERE / "releases" / arguments.commit)


if __name__ == "__main__":
    main()
