#!/usr/bin/env python3
"""Runs the phases of the main job, and appends to a file when each began and ended. table.py reads that file.

    phases.py phases.jsonl command load -- shardline bench --dsn $DSNS --gb 69 --load-part 1/50
    phases.py phases.jsonl queries $DSN            # each of Larkspur's joins, and its EXPLAIN ANALYZE
    phases.py phases.jsonl enlarge $DSN            # ten shifted copies of the orders, their lines and the customers
    phases.py phases.jsonl rebuild $DSN NAME       # a long CREATE TABLE AS of their join, and its checksum
    phases.py phases.jsonl expect larkspur.duckdb  # DuckDB's checksum of that join
"""

import json
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

QUERIES = Path(__file__).parents[2] / "crates/workloads/larkspur/queries"

# A query is repeated for at least this long, so that the samples have something to show.
QUERY_SECONDS = 2.0

# One customer keeps its id in all copies, and so its 8% of the orders.
CUSTOMER = "CASE WHEN customer_id = 42 THEN 42 ELSE customer_id + copy * 100000000 END"
COPIES = "generate_series(0, 9) AS copies(copy)"
LARGE = {
    "large_customers": (
        f"SELECT customer_id + copy * 100000000 AS customer_id, segment, region_id FROM customers, {COPIES}",
        "customer_id",
    ),
    "large_orders": (
        f"""SELECT order_id + copy * 1000000000::bigint AS order_id, {CUSTOMER} AS customer_id, store_id, order_date
            FROM orders, {COPIES}""",
        "order_id",
    ),
    "large_lines": (
        f"""SELECT order_id + copy * 1000000000::bigint AS order_id, line_no, product_id, quantity, unit_price
            FROM line_items, {COPIES}""",
        "order_id",
    ),
}
JOIN = """SELECT l.order_id * 8 + l.line_no AS line_id, l.order_id, l.product_id, l.quantity * l.unit_price AS amount,
                 o.order_date, o.customer_id, c.segment, c.region_id
          FROM large_lines l JOIN large_orders o ON o.order_id = l.order_id
          JOIN large_customers c ON c.customer_id = o.customer_id"""

# The products tie each row's values together, so that rows with the wrong partners change the sums.
CHECKSUM = """SELECT count(*), sum(line_id), sum(amount * region_id),
                     sum((order_id % 1009) * (customer_id % 1013) * (product_id % 1019)),
                     sum(length(segment) * (order_date - DATE '2020-01-01') * (line_id % 8))
              FROM rebuilt"""
LATEST = """SELECT attempts, waves, repeated_seconds, bytes_moved, bytes_spilled, core_seconds FROM shardline.queries
            WHERE query LIKE '%CREATE TABLE rebuilt%' AND state = 'done' ORDER BY started_at DESC LIMIT 1"""


@contextmanager
def phase(name: str) -> Iterator[dict[str, Any]]:
    record: dict[str, Any] = {"name": name, "start": time.time(), "runs": 1}
    yield record
    record.setdefault("end", time.time())
    with open(sys.argv[1], "a") as file:
        print(json.dumps(record, default=str), file=file)
    notes = {key: value for key, value in record.items() if key not in ("name", "start", "end", "plan")}
    print(f"{name}: {(record['end'] - record['start']) / record['runs']:.3f} s {notes}", flush=True)


def connect(dsn: str) -> Any:
    import psycopg

    database = psycopg.connect(dsn, autocommit=True, prepare_threshold=None)
    database.execute("SET shardline.reuse = off")
    return database


def command(name: str, _: str, *words: str) -> None:
    with phase(name):
        subprocess.run(words, check=True)


def queries(dsn: str) -> None:
    database = connect(dsn)
    for file in sorted(QUERIES.glob("*.sql")):
        sql = file.read_text()
        database.execute(sql)
        with phase(file.stem) as record:
            record.update(runs=0)
            while time.time() < record["start"] + QUERY_SECONDS:
                database.execute(sql)
                record["runs"] += 1
            record["end"] = time.time()
            record["plan"] = [line for (line,) in database.execute(f"EXPLAIN ANALYZE {sql}")]


def enlarge(dsn: str) -> None:
    database = connect(dsn)
    for table, (rows, key) in LARGE.items():
        with phase(table) as record:
            record["rows"] = database.execute(f"CREATE TABLE {table} AS {rows} DISTRIBUTED BY ({key})").rowcount


def rebuild(dsn: str, name: str) -> None:
    database = connect(dsn)
    database.execute("DROP TABLE IF EXISTS rebuilt")
    with phase(name) as record:
        sql = f"EXPLAIN ANALYZE CREATE TABLE rebuilt AS {JOIN} DISTRIBUTED BY (line_id)"
        record["plan"] = [line for (line,) in database.execute(sql)]
        record["end"] = time.time()
        latest = database.execute(LATEST)
        record.update(zip((column.name for column in latest.description), latest.fetchone() or (), strict=False))
        record["checksum"] = [str(value) for value in database.execute(CHECKSUM).fetchone()]


def expect(file: str) -> None:
    import duckdb

    database = duckdb.connect(file, read_only=True)
    with phase("expected") as record:
        sums = []
        # One copy of the facts at a time, since DuckDB would spill the join of all.
        for copy in range(10):
            for table, (rows, key) in LARGE.items():
                part = rows.replace("(0, 9)", f"({copy}, {copy})") if key == "order_id" else rows
                database.execute(f"CREATE OR REPLACE TEMP VIEW {table} AS {part}")
            sums.append(database.execute(f"WITH rebuilt AS ({JOIN}) {CHECKSUM}").fetchall()[0])
        record["checksum"] = [str(sum(column)) for column in zip(*sums, strict=True)]


if __name__ == "__main__":
    verbs: dict[str, Any] = {verb.__name__: verb for verb in (command, queries, enlarge, rebuild, expect)}
    verbs[sys.argv[2]](*sys.argv[3:])
