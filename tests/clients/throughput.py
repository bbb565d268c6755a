"""Measures each way of moving many rows, on a cluster that is running: `python throughput.py DIR [ROWS]`."""

import json
import os
import sys
import time
from pathlib import Path
from statistics import median

import adbc_driver_flightsql.dbapi as flightsql
import adbc_driver_postgresql.dbapi as postgresql
import psycopg
from flight_tools import credentials

nodes = json.loads((Path(sys.argv[1]) / "cluster.json").read_text())["nodes"]
rows = int(sys.argv[2]) if len(sys.argv) > 2 else 2_000_000
plain = psycopg.connect(nodes[0]["dsn"], autocommit=True).cursor()
flight = flightsql.connect(f"grpc://{nodes[0]['flight']}", db_kwargs=credentials(nodes[0]), autocommit=True).cursor()
adbc = postgresql.connect(nodes[0]["dsn"], autocommit=True).cursor()

plain.execute(f"""
    DROP TABLE IF EXISTS source, target;
    CREATE TABLE source AS SELECT n::bigint AS id, n % 1000 AS shop, (n % 99991 / 100.0)::numeric(12,2) AS amount,
        n * 0.37::float8 AS weight, timestamp '2024-01-01' + n * interval '1 second' AS at, 'note ' || n AS note
    FROM generate_series(1, {rows}) n;
    CREATE TABLE target AS SELECT * FROM source WITH NO DATA""")


def copy_out(form):
    with plain.copy(f"COPY source TO STDOUT (FORMAT {form})") as copy:
        return b"".join(copy)


def copy_in(form):
    with plain.copy(f"COPY target FROM STDIN (FORMAT {form})") as copy:
        copy.write(data[form])


def nodes_cpu_seconds():
    fields = [Path(f"/proc/{node['pid']}/stat").read_text().split() for node in nodes]
    return sum(int(stat[13]) + int(stat[14]) for stat in fields) / os.sysconf("SC_CLK_TCK")


data = {form: copy_out(form) for form in ["text", "binary"]}
table = flight.execute("SELECT * FROM source").fetch_arrow_table()
ways = {
    "out: COPY text, psycopg": lambda: copy_out("text"),
    "out: COPY binary, ADBC": lambda: adbc.execute("SELECT * FROM source").fetch_arrow_table(),
    "out: Flight, ADBC": lambda: flight.execute("SELECT * FROM source").fetch_arrow_table(),
    "in: COPY text, psycopg": lambda: copy_in("text"),
    "in: COPY binary, psycopg": lambda: copy_in("binary"),
    "in: Flight, ADBC": lambda: flight.adbc_ingest("target", table, mode="append"),
}
runs = {name: [] for name in ways}
for _ in range(5):
    for name, way in ways.items():
        before = (time.monotonic(), nodes_cpu_seconds(), time.process_time())
        way()
        runs[name].append([b - a for a, b in zip(before, (time.monotonic(), nodes_cpu_seconds(), time.process_time()))])
        plain.execute("TRUNCATE target")
for name, measured in runs.items():
    wall, on_nodes, on_client = zip(*measured)
    speed = [rows / seconds / 1e6 for seconds in (median(wall), max(wall), min(wall))]
    print(f"{name:26} %.2fM rows/s (%.2f to %.2f)" % tuple(speed), end="")
    print(f"  CPU: nodes {median(on_nodes):.2f} s, client {median(on_client):.2f} s")
for cursor in [flight, adbc]:
    cursor.close()
    cursor.connection.close()
