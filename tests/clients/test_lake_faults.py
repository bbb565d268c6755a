"""Loads, exports and joins of files, recorded while nodes are killed and paused, and then checked with DuckDB."""

import itertools
import os
import random
import signal
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import duckdb
import psycopg
from conftest import Cluster

NODES, FAULTS, ROWS = 5, 8, 60_000
WHOLE = (ROWS, sum(range(ROWS)))


@dataclass
class Call:
    number: int
    began: float
    ended: float
    # "done", "failed", or "unknown" if the client was told neither.
    outcome: str
    rows: list[tuple[int, ...]]


def test_every_row_arrives_once_or_there_is_an_error_and_nothing(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster, stop = start_cluster("--memory", "128MiB", "--threads", "2", nodes=NODES), threading.Event()
    dsns = [node["dsn"] for node in cluster.nodes]
    for name, rest in [("a.parquet", 0), ("b.csv", 1)]:
        options = "(ROW_GROUP_SIZE 4096)" if rest == 0 else ""
        duckdb.sql(
            f"COPY (SELECT range AS id, md5(id::text) AS note FROM range({rest}, {ROWS}, 2)) TO '{tmp_path / name}' {options}"
        )
    with psycopg.connect(cluster.dsn) as connection:
        connection.execute(f"CREATE LOCATION lake URL '{tmp_path}'; CREATE TABLE t (id bigint, note text, batch int)")

    def load(number: int) -> str:
        (tmp_path / f"batch={number}").mkdir()
        for name in ["a.parquet", "b.csv"]:
            os.link(tmp_path / name, tmp_path / f"batch={number}" / name)
        return f"COPY t FROM '{tmp_path}/batch={number}'"

    def export(number: int) -> str:
        return f"COPY t (id, batch) TO '{tmp_path}/out{number}'"

    def join(_: int) -> str:
        return f"""SELECT 2 * count(*), sum(a.id + b.id)
            FROM read_parquet('{tmp_path}/a.parquet') a JOIN read_csv('{tmp_path}/b.csv') b ON a.id + 1 = b.id"""

    def record(statement: Callable[[int], str]) -> list[Call]:
        calls = []
        for number in itertools.takewhile(lambda _: not stop.wait(0.1), itertools.count()):
            call = Call(number, time.monotonic(), 0, "done", [])
            try:
                with psycopg.connect(dsns[number % NODES], autocommit=True, connect_timeout=2) as connection:
                    cursor = connection.execute(statement(number))
                    call.rows = cursor.fetchall() if cursor.description else [(cursor.rowcount,)]
            except psycopg.Error as error:
                assert error.sqlstate != "XX000", error
                call.outcome = "unknown" if error.sqlstate in (None, "40003") else "failed"
            call.ended = time.monotonic()
            calls.append(call)
        return calls

    with ThreadPoolExecutor() as pool:
        running, dice = [pool.submit(record, statement) for statement in (load, export, join)], random.Random(1)
        try:
            for fault in range(FAULTS):
                time.sleep(dice.uniform(0.5, 2))
                node = dice.choice(cluster.nodes)
                os.kill(node["pid"], signal.SIGSTOP if fault % 4 == 3 else signal.SIGKILL)
                time.sleep(6 if fault % 4 == 3 else 1)
                if fault % 4 == 3:
                    os.kill(node["pid"], signal.SIGCONT)
                else:
                    cluster.launcher("restart", "--node", node["name"])
        finally:
            stop.set()
        loads, exports, joins = (calls.result() for calls in running)

    def check(batches: list[tuple[int, ...]], began: float) -> None:
        assert all(batch[1:] == WHOLE for batch in batches), batches
        present = {batch[0] for batch in batches}
        assert {call.number for call in loads if call.outcome == "done" and call.ended < began} <= present
        assert not {call.number for call in loads if call.outcome == "failed"} & present

    assert all(any(call.outcome == "done" for call in calls) for calls in (loads, exports, joins))
    assert all(call.rows == [WHOLE] for call in joins if call.outcome == "done")
    by_batch = "SELECT batch, count(*), sum(id) FROM {} GROUP BY 1"
    with psycopg.connect(cluster.dsn) as connection:
        check(connection.execute(by_batch.format("t")).fetchall(), time.monotonic())
    for call in exports:
        folder = tmp_path / f"out{call.number}"
        named = [file for file in folder.glob("*") if not file.name.startswith(".")]
        if call.outcome == "failed":
            assert not named
        elif call.outcome == "done" or (named and folder / "export-is-unfinished.parquet" not in named):
            batches = duckdb.connect().execute(by_batch.format(f"'{folder}/*.parquet'")).fetchall()
            check(batches, call.began)
            assert call.outcome == "unknown" or call.rows == [(ROWS * len(batches),)]
