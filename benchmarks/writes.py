#!/usr/bin/env python3
"""Prints the CPU time that loads and writing statements take on clusters on this machine, compaction included.

    writes.py target/release/shardline                      # every case
    writes.py target/release/shardline update night         # only these
    PROFILE=update writes.py target/release/shardline update  # also leaves perf.data, for that figure alone

Run it for two builds in turn to compare them. TMPDIR says where the clusters keep their data.
"""

import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

STATEMENTS = Path(__file__).parents[1] / "crates/workloads/night/statements.sql"
PORT = int(os.environ.get("FIRST_PORT", "6100"))

# Upkeep has ended when each node takes less than this share of a core, for two seconds.
RESTING_SHARE = 0.02


class Cluster:
    def __init__(self, folder: Path, nodes: int) -> None:
        import psycopg

        self.pids = [node["pid"] for node in json.loads((folder / "cluster.json").read_text())["nodes"]]
        password = (folder / "pgpass").read_text().splitlines()[0].split(":")[-1]
        self.dsns = [f"postgresql://shardline:{password}@127.0.0.1:{PORT + node}/shardline" for node in range(nodes)]
        self.database: Any = psycopg.connect(self.dsns[0], autocommit=True)
        self.database.execute("SET shardline.reuse = off")

    def core_seconds(self) -> float:
        fields = (Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split() for pid in self.pids)
        return sum(int(it[11]) + int(it[12]) for it in fields) / os.sysconf("SC_CLK_TCK")

    def rest(self) -> None:
        time.sleep(2)
        while True:
            before = self.core_seconds()
            time.sleep(2)
            if self.core_seconds() - before < 2 * RESTING_SHARE * len(self.pids):
                return

    def most_anonymous_mib(self) -> int:
        lines = (line for pid in self.pids for line in Path(f"/proc/{pid}/status").read_text().splitlines())
        return max(int(line.split()[1]) for line in lines if line.startswith("RssAnon")) >> 10

    def load(self, workload: str, gb: float, loaders: int = 1) -> int:
        """Several loaders each use one connection. Gives the most MiB that a node was seen to take."""

        def start(part: int) -> subprocess.Popen[bytes]:
            nodes = [word for dsn in (self.dsns if loaders == 1 else [self.dsns[part]]) for word in ("--dsn", dsn)]
            options = ["--workload", workload, "--gb", str(gb), "--load-part", f"{part + 1}/{loaders}", *nodes]
            return subprocess.Popen([sys.argv[1], "bench", *options], stdout=subprocess.DEVNULL)

        running, most_mib = [start(0)], 0
        time.sleep(0 if loaders == 1 else 1)  # The first one makes the tables.
        running += map(start, range(1, loaders))
        while any(loader.poll() is None for loader in running):
            most_mib = max(most_mib, self.most_anonymous_mib())
            time.sleep(0.2)
        if any(loader.returncode for loader in running):
            sys.exit("a loader has failed")
        return most_mib

    @contextmanager
    def measure(self, name: str, with_wait: bool = False) -> Iterator[None]:
        perf = None
        if os.environ.get("PROFILE") == name:
            perf = subprocess.Popen(["perf", "record", "--quiet", "--freq", "999", "--all-cpus", "-o", "perf.data"])
            time.sleep(1)
        before, start = self.core_seconds(), time.monotonic()
        yield
        wait = f" in {time.monotonic() - start:.1f} s" if with_wait else ""
        print(f"{name} {self.core_seconds() - before:.2f}{wait}", end="; ", flush=True)
        if perf:
            perf.send_signal(signal.SIGINT)
            perf.wait()


@contextmanager
def started(nodes: int, threads: int, memory: str) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as folder:
        options = ["--nodes", str(nodes), "--threads", str(threads), "--memory", memory, "--port", str(PORT)]
        subprocess.run([sys.argv[1], "cluster", "up", "--dir", folder, *options], check=True, capture_output=True)
        try:
            yield Cluster(Path(folder), nodes)
        finally:
            subprocess.run([sys.argv[1], "cluster", "down", "--dir", folder], check=True, capture_output=True)
            print()


def update() -> None:
    """One column of 38 changes in half of a million rows."""
    texts = ", ".join(f"'value ' || (n * {7919 + 2 * c} % {97 + c * c * 31}) AS c{c}" for c in range(30))
    statements = {
        "merge": "MERGE INTO t USING s ON s.id = t.id WHEN MATCHED THEN UPDATE SET x = s.x",
        "update": "UPDATE t SET x = x + 1 WHERE id % 2 = 0",
    }
    with started(3, 1, "1GiB") as cluster:
        cluster.database.execute(f"""
            CREATE TABLE t AS (
                SELECT n AS id, md5(n::text) AS u, md5((n % 900000)::text) AS k, md5((n % 70001)::text) AS w,
                    n % 1000 AS x, 'a' || n % 4 AS g1, 'b' || n % 3 AS g2, 'c' || n % 7 AS g3, {texts}
                FROM (SELECT n::bigint AS n FROM generate_series(1, 1000000) s(n)) s) DISTRIBUTED BY (id)""")
        cluster.database.execute(
            "CREATE TABLE s AS (SELECT id, x + 1 AS x FROM t WHERE id % 2 = 0) DISTRIBUTED BY (id)"
        )
        for name, sql in statements.items():
            cluster.database.execute("BEGIN")
            with cluster.measure(name):
                cluster.database.execute(sql)
            cluster.database.execute("ROLLBACK")
        with cluster.measure("update and compaction"):
            cluster.database.execute(statements["update"])
            cluster.rest()


def night() -> None:
    with started(16, 2, "256MiB") as cluster:
        with cluster.measure("night's load"):
            cluster.load("night", 1)
            cluster.rest()
        with cluster.measure("night"):
            for sql in STATEMENTS.read_text().split("\n\n"):
                with cluster.measure(sql[3:5]):
                    cluster.database.execute(sql)
            cluster.rest()


def load() -> None:
    """Many clients at once, each with a part of a table."""
    with started(64, 1, "128MiB") as cluster, cluster.measure("load and compaction"):
        with cluster.measure("load", with_wait=True):
            cluster.load("larkspur", 4)
        cluster.rest()


def crowd() -> None:
    """More clients than are admitted at once."""
    with started(128, 1, "128MiB") as cluster:
        with cluster.measure("crowd and compaction"):
            with cluster.measure("crowd", with_wait=True):
                most_mib = cluster.load("larkspur", 6, loaders=50)
            cluster.rest()
        print(f"peak {most_mib} MiB", end="")


def copy() -> None:
    """One client, and nodes with threads to spare."""
    with started(4, 8, "4GiB") as cluster:
        cluster.load("night", 1)
        with cluster.database.cursor().copy("COPY parcels TO STDOUT (FORMAT csv)") as rows:
            text = b"".join(bytes(row) for row in rows)
        with cluster.measure("copy", with_wait=True):
            with cluster.database.cursor().copy("COPY parcels FROM STDIN (FORMAT csv)") as sink:
                for _ in range(4):
                    sink.write(text)
        print(f"{4 * len(text) >> 20} MiB", end="")


if __name__ == "__main__":
    cases = {case.__name__: case for case in (update, night, load, crowd, copy)}
    for name in sys.argv[2:] or cases:
        cases[name]()
