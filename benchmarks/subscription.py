#!/usr/bin/env python3
"""Measures how far a subscription stays behind a busy PostgreSQL, and what CPU time each change costs the nodes.

It starts a source and a cluster of its own. Each of the source's transactions moves money between nine accounts, of which few
are far busier than the rest, and enters that in a ledger. The lag is the age of the newest entry that a query here sees.
"""

import argparse
import json
import os
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

import psycopg

POSTGRES = Path("/usr/lib/postgresql/15/bin")
SOURCE_PORT = 25433
SOURCE = f"host=127.0.0.1 port={SOURCE_PORT} user=postgres dbname=postgres"
CHANGES_PER_TRANSACTION = 10

TABLES = """
CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL, owner text, changed timestamptz);
CREATE TABLE ledger (id bigint PRIMARY KEY, account bigint, amount integer, entered timestamptz)
"""

# Rows are locked in the order of their ids, so transactions do not deadlock.
TRANSACTION = """
\\set first 9 * random_exponential(0, :groups - 1, 8)
WITH moved AS (
    UPDATE accounts SET balance = balance + (id - :first - 4), changed = now() WHERE id BETWEEN :first AND :first + 8
) INSERT INTO ledger VALUES (nextval('entries'), :first, 4, clock_timestamp());
"""

DIGEST = """SELECT count(*), sum(balance), sum(balance * id), max(changed), (SELECT count(*) FROM ledger),
    (SELECT sum(account) FROM ledger) FROM accounts"""


def as_postgres(folder: Path, *command: str) -> None:
    """PostgreSQL refuses to run as root."""
    user = "nobody" if os.getuid() == 0 else None
    arguments = [str(POSTGRES / command[0]), *command[1:], "-D", str(folder / "source")]
    subprocess.run(arguments, user=user, cwd=folder, check=True, stdout=subprocess.DEVNULL)


def cpu_seconds(pids: list[int]) -> float:
    stats = [Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split() for pid in pids]
    return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def measure(folder: Path, options: argparse.Namespace) -> None:
    nodes = json.loads((folder / "cluster/cluster.json").read_text())["nodes"]
    pids = [node["pid"] for node in nodes]
    theirs, ours = psycopg.connect(SOURCE, autocommit=True), psycopg.connect(nodes[-1]["dsn"], autocommit=True)
    for side in theirs, ours:
        side.execute(TABLES)
    rows = "INSERT INTO accounts SELECT i, 1000, md5(i::text), now() FROM generate_series(0, %s - 1) i"
    theirs.execute(rows, [options.accounts])
    theirs.execute("CREATE SEQUENCE entries; CREATE PUBLICATION p FOR ALL TABLES; ANALYZE")

    def catch_up(what: str, count: int, began: float, cpu: float) -> None:
        end = theirs.execute("SELECT pg_current_wal_lsn()::text").fetchall()[0][0]
        entries = theirs.execute("SELECT max(id) FROM ledger").fetchall()
        copied = "SELECT copied_tables = 2 FROM shardline.subscriptions"
        while (
            not ours.execute(copied).fetchall()[0][0]
            or ours.execute("SELECT max(id) FROM ledger").fetchall() != entries
        ):
            time.sleep(0.1)
        took, used = time.monotonic() - began, cpu_seconds(pids) - cpu
        print(f"{what}: {count} in {took:.1f} s, {count / took:.0f} a second, {used / count * 1e6:.1f} us of CPU each")
        assert ours.execute(DIGEST).fetchall() == theirs.execute(DIGEST).fetchall(), f"the sides differ at {end}"

    def load(*limits: str) -> subprocess.Popen[bytes]:
        (folder / "transaction.sql").write_text(TRANSACTION)
        script = [
            "-n",
            "-M",
            "prepared",
            "-c8",
            "-j2",
            f"-Dgroups={options.accounts // 9}",
            f"-f{folder}/transaction.sql",
        ]
        return subprocess.Popen([str(POSTGRES / "pgbench"), *script, *limits, SOURCE], stdout=subprocess.DEVNULL)

    began, cpu = time.monotonic(), cpu_seconds(pids)
    ours.execute(f"CREATE SUBSCRIPTION s CONNECTION '{SOURCE}' PUBLICATION p".encode())
    catch_up("rows of the first copy", options.accounts, began, cpu)

    began, cpu, lags = time.monotonic(), cpu_seconds(pids), []
    writer = load(f"-R{options.rate / CHANGES_PER_TRANSACTION}", f"-T{options.seconds}")
    while writer.poll() is None:
        time.sleep(0.23)
        asked = time.time()
        newest = ours.execute("SELECT max(entered) FROM ledger").fetchall()[0][0]
        lags.append(asked - newest.timestamp() if newest else time.monotonic() - began)
    changes = CHANGES_PER_TRANSACTION * theirs.execute("SELECT count(*) FROM ledger").fetchall()[0][0]
    catch_up("changes as they come", changes, began, cpu)
    lags.sort()
    print(
        f"lag: median {lags[len(lags) // 2]:.2f} s, 99% {lags[len(lags) * 99 // 100]:.2f} s, longest {lags[-1]:.2f} s"
    )

    ours.execute("ALTER SUBSCRIPTION s DISABLE")
    load(f"-t{options.backlog // CHANGES_PER_TRANSACTION // 8}").wait()
    began, cpu = time.monotonic(), cpu_seconds(pids)
    ours.execute("ALTER SUBSCRIPTION s ENABLE")
    catch_up("changes of a backlog", options.backlog, began, cpu)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/shardline")
    parser.add_argument("--nodes", default="4")
    parser.add_argument("--memory", default="1GiB")
    parser.add_argument("--accounts", type=int, default=2_000_000)
    parser.add_argument("--rate", type=int, default=20_000, help="changes a second")
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--backlog", type=int, default=1_000_000, help="changes")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        if os.getuid() == 0:
            shutil.chown(folder, "nobody")
        cluster = ["--dir", str(folder / "cluster")]
        settings = (
            f"-h 127.0.0.1 -p {SOURCE_PORT} -k {folder} -c wal_level=logical -c fsync=off -c shared_buffers=512MB"
        )
        as_postgres(folder, "initdb", "--username=postgres", "--auth=trust", "--encoding=UTF8", "--no-sync")
        as_postgres(folder, "pg_ctl", "start", "--log=log", "-o", settings)
        try:
            size = ["--nodes", options.nodes, "--memory", options.memory, "--threads", "2", "--port", "0"]
            subprocess.run([options.binary, "cluster", "up", *cluster, *size], check=True, stdout=subprocess.DEVNULL)
            measure(folder, options)
        finally:
            subprocess.run([options.binary, "cluster", "down", *cluster], check=False, stdout=subprocess.DEVNULL)
            as_postgres(folder, "pg_ctl", "stop", "--mode=immediate")


if __name__ == "__main__":
    main()
