#!/usr/bin/env python3
"""Times queries over Iceberg tables against DuckDB over the same Parquet files, by CPU, and checks the answers.

pyiceberg makes a table of each Parquet file in DATA, unless FOLDER has it already. It needs
`pip install duckdb 'psycopg[binary]' 'pyiceberg[pyarrow,sql-sqlite]'`.
"""

import argparse
import json
import math
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from decimal import Decimal
from importlib import import_module
from pathlib import Path
from typing import Any

import duckdb
import psycopg

Rows = list[tuple[Any, ...]]


def make_tables(data: Path, folder: Path) -> None:
    folder.mkdir(exist_ok=True)
    catalog = import_module("pyiceberg.catalog.sql").SqlCatalog(
        "c", uri=f"sqlite:///{folder}/c.db", warehouse=str(folder)
    )
    catalog.create_namespace_if_not_exists("s")
    for file in data.glob("*.parquet"):
        if not catalog.table_exists(f"s.{file.stem}"):
            rows = import_module("pyarrow.parquet").read_table(file)
            catalog.create_table(f"s.{file.stem}", rows.schema).append(rows)


def cpu_seconds(pids: list[int]) -> float:
    """By each process's clock, which counts the threads that have ended too."""
    return sum(time.clock_gettime(~pid << 3 | 2) for pid in pids)


def timed(ask: Callable[[str], Rows], sql: str, clock: Callable[[], float]) -> tuple[float, Rows]:
    began, rows = clock(), ask(sql)
    return clock() - began, rows


def are_equal(ours: Rows, theirs: Rows) -> bool:
    def is_same(one: Any, other: Any) -> bool:
        is_number = isinstance(one, float | Decimal) and other is not None
        return math.isclose(one, other, rel_tol=1e-9, abs_tol=1e-9) if is_number else bool(one == other)

    return len(ours) == len(theirs) and all(all(map(is_same, *pair)) for pair in zip(ours, theirs, strict=True))


def compare(nodes: list[dict[str, Any]], folder: Path, queries: list[Path], threads: int, runs: int) -> None:
    ours, theirs = psycopg.connect(nodes[0]["dsn"], autocommit=True), duckdb.connect(config={"threads": threads})
    ours.execute(f"CREATE LOCATION lake URL '{folder}'; SET shardline.reuse = off".encode())
    for table in (folder / "s").iterdir():
        theirs.execute(f"CREATE VIEW {table.name} AS FROM '{table}/data/*.parquet'")
        described = ours.execute(f"SELECT * FROM read_iceberg('{table}') LIMIT 0".encode()).description or []
        columns = ", ".join(f'"{it.name}" {it.type_display}' for it in described)
        ours.execute(f"CREATE VIEW {table.name} AS SELECT * FROM read_iceberg('{table}') AS t ({columns})".encode())
    pids, ratios = [node["pid"] for node in nodes], []
    print(f"{'CPU, s':28} {'ours':>21} {'DuckDB':>21}")
    for query in queries:
        seconds: tuple[list[float], list[float]] = [], []
        for _ in range(runs):
            own, found = timed(
                lambda sql: ours.execute(sql.encode()).fetchall(), query.read_text(), lambda: cpu_seconds(pids)
            )
            other, wanted = timed(lambda sql: theirs.execute(sql).fetchall(), query.read_text(), time.process_time)
            assert are_equal(found, wanted) or are_equal(sorted(found, key=str), sorted(wanted, key=str)), query
            seconds[0].append(own)
            seconds[1].append(other)
        ratios.append(statistics.median(seconds[0]) / statistics.median(seconds[1]))
        spreads = " ".join(f"{statistics.median(it):7.3f} ({min(it):5.2f}-{max(it):5.2f})" for it in seconds)
        print(f"{query.stem:28} {spreads} {ratios[-1]:5.2f}", flush=True)
    print(f"geometric mean of the ratios: {statistics.geometric_mean(ratios):.2f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", type=Path)
    parser.add_argument("folder", type=Path)
    parser.add_argument("queries", type=Path, nargs="+")
    parser.add_argument("--binary", default="target/release/shardline")
    parser.add_argument("--memory", default="2GiB")
    for name, default in [("--nodes", 4), ("--threads", 2), ("--runs", 3)]:
        parser.add_argument(name, type=int, default=default)
    options = parser.parse_args()
    make_tables(options.data, options.folder.absolute())
    with tempfile.TemporaryDirectory() as directory:
        size = [f"--{name}={getattr(options, name)}" for name in ["nodes", "memory", "threads"]]
        subprocess.run([options.binary, "cluster", "up", "--dir", directory, "--port=0", *size], check=True)
        try:
            nodes = json.loads(Path(directory, "cluster.json").read_text())["nodes"]
            compare(nodes, options.folder.absolute(), options.queries, options.nodes * options.threads, options.runs)
        finally:
            subprocess.run([options.binary, "cluster", "down", "--dir", directory], check=True)


if __name__ == "__main__":
    main()
