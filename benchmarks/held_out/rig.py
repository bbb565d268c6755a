"""What both held-out workloads need: a local cluster, DuckDB's copy of the data, and a comparison of answers."""

import argparse
import contextlib
import decimal
import json
import math
import os
import re
import subprocess
import tempfile
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb
import psycopg

Rows = Sequence[Sequence[object]]

# `dice` is even on [0, 1), and the same for the same row, salt and seed. `skewed` favours low numbers.
MACROS = """
CREATE MACRO dice(n, salt) AS (hash(n::BIGINT * 1000003 + {seed} || salt) % 1000000007) / 1000000007;
CREATE MACRO pick(n, salt, count) AS floor(dice(n, salt) * count)::BIGINT;
CREATE MACRO skewed(n, salt, count) AS floor(pow(dice(n, salt), 3) * count)::BIGINT;
CREATE MACRO one_of(n, salt, choices) AS choices[1 + skewed(n, salt, len(choices))];
CREATE MACRO key(n, kind) AS md5(kind || n)::UUID;
CREATE MACRO maybe(n, salt, share, value) AS CASE WHEN dice(n, salt) < share THEN value END;
"""


class Rig:
    def __init__(self, folder: Path, seed: int) -> None:
        self.folder = folder
        self.nodes = json.loads((folder / "cluster/cluster.json").read_text())["nodes"]
        self.client = psycopg.connect(self.nodes[0]["dsn"], autocommit=True, prepare_threshold=None)
        self.duck = duckdb.connect(folder / "oracle.duckdb")
        self.duck.execute(MACROS.format(seed=seed))

    def cpu_seconds(self) -> float:
        """Of the nodes that are alive."""
        ticks = 0
        for node in self.nodes:
            with contextlib.suppress(OSError):
                fields = Path(f"/proc/{node['pid']}/stat").read_text().rsplit(")", 1)[1].split()
                ticks += int(fields[11]) + int(fields[12])
        return ticks / os.sysconf("SC_CLK_TCK")

    def footprint(self) -> str:
        """The files and the memory of all nodes."""
        sizes, pages = [], 0
        for folder, _, names in os.walk(self.folder / "cluster"):
            for name in names:
                with contextlib.suppress(OSError):
                    sizes.append(Path(folder, name).stat().st_blocks * 512)
        for node in self.nodes:
            with contextlib.suppress(OSError):
                pages += int(Path(f"/proc/{node['pid']}/statm").read_text().split()[1])
        resident = pages * os.sysconf("SC_PAGE_SIZE")
        return f"{len(sizes)} files of {sum(sizes) >> 20} MiB, {resident >> 20} MiB resident"

    def settle(self) -> float:
        """Waits for compaction to end. Returns the CPU seconds that the nodes took until then."""
        busy, quiet_seconds = 0.0, 0
        for _ in range(120):
            before = self.cpu_seconds()
            time.sleep(1)
            used = self.cpu_seconds() - before
            is_busy = used > 0.02 * len(self.nodes)
            busy, quiet_seconds = (busy + used, 0) if is_busy else (busy, quiet_seconds + 1)
            if quiet_seconds == 4:
                break
        return busy

    def load(self, table: str, layout: str, query: str) -> int:
        """Makes the table in both systems, and returns its bytes as CSV. `layout` closes our list of columns."""
        self.duck.execute(f"CREATE TABLE {table} AS {query}")
        described = self.duck.execute(f"DESCRIBE {table}").fetchall()
        columns = ", ".join(f"{it[0]} {it[1].replace('VARCHAR', 'text')}" for it in described)
        self.client.execute(f"CREATE TABLE {table} ({columns}{layout}")
        with tempfile.TemporaryDirectory(dir=self.folder) as parts:
            self.duck.execute(f"COPY {table} TO '{parts}' (FORMAT csv, HEADER false, PER_THREAD_OUTPUT)")
            files = sorted(Path(parts).iterdir())

            def copy(part: int) -> None:
                with psycopg.connect(self.nodes[part % len(self.nodes)]["dsn"], autocommit=True) as client:
                    with client.cursor().copy(f"COPY {table} FROM STDIN (FORMAT csv)") as rows:
                        for file in files[part::4]:
                            with file.open("rb") as text:
                                while chunk := text.read(1 << 20):
                                    rows.write(chunk)

            with ThreadPoolExecutor() as pool:
                list(pool.map(copy, range(min(4, len(files)))))
            return sum(file.stat().st_size for file in files)


def options(description: str | None, memory: str, gb: float) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--binary", default="target/release/shardline")
    parser.add_argument("--nodes", default="16")
    parser.add_argument("--memory", default=memory)
    parser.add_argument("--gb", type=float, default=gb, help="roughly, as CSV")
    parser.add_argument("--seed", type=int, default=1)
    return parser


@contextlib.contextmanager
def started(arguments: argparse.Namespace) -> Iterator[Rig]:
    with tempfile.TemporaryDirectory() as folder:
        launcher, place = [arguments.binary, "cluster"], ["--dir", f"{folder}/cluster"]
        shape = ["--nodes", arguments.nodes, "--memory", arguments.memory, "--port", "0", "--domains", "3"]
        try:
            subprocess.run([*launcher, "up", *place, *shape], check=True, stdout=subprocess.DEVNULL)
            yield Rig(Path(folder), arguments.seed)
        finally:
            subprocess.run([*launcher, "down", *place], stdout=subprocess.DEVNULL)


def statements(file: str) -> dict[str, str]:
    """Each follows a line with two dashes and its name."""
    _, *parts = re.split(r"^-- (\w+)\n", Path(__file__).with_name(file).read_text(), flags=re.MULTILINE)
    return {name: text.strip().removesuffix(";") for name, text in zip(parts[::2], parts[1::2], strict=True)}


def are_equal(ours: Rows, theirs: Rows) -> bool:
    """Every query has a total order."""

    def is_same(a: object, b: object) -> bool:
        if isinstance(a, float) or isinstance(b, float):
            numbers = [float(it) for it in (a, b) if isinstance(it, int | float | decimal.Decimal)]
            return len(numbers) == 2 and math.isclose(numbers[0], numbers[1], rel_tol=1e-9, abs_tol=1e-9)
        return a == b

    return len(ours) == len(theirs) and all(
        is_same(a, b) for rows in zip(ours, theirs, strict=True) for a, b in zip(*rows, strict=True)
    )
