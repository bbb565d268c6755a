"""A subscription follows a table of PostgreSQL that keeps changing. Readers may lag, but see only whole versions."""

import os
import shutil
import socket
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from urllib.parse import urlsplit

import chain
from launched import Launched, Node
from scene import GIVE_UP_S, Breach, Call, Client, Scene, Stage

SETTINGS = "SET search_path = follower"
OWNER, ROWS = 1, 8000
TABLE = f"CREATE SCHEMA follower; CREATE TABLE stock {chain.COLUMNS}"
DIGEST = chain.DIGEST.format("stock", OWNER)


class Source(Launched):
    """PostgreSQL, as a cluster of one for its clients."""

    def nodes(self) -> list[Node]:
        return [{"name": "source", "dsn": (self.directory / "source").read_text()}]


def at_source(stage: Stage, name: str) -> Client:
    return Client(Stage(Source(Path(), stage.record), stage.record, stage.seed, ""), name, SETTINGS)


@contextmanager
def postgres(stage: Stage) -> Iterator[None]:
    programs = max(Path("/usr/lib/postgresql").glob("*/bin"))
    user = "postgres" if os.geteuid() == 0 else None  # It refuses to run as root.
    node = urlsplit(stage.cluster.dsns()[0])
    with socket.create_connection((node.hostname, node.port or 0)) as towards_nodes:
        host = towards_nodes.getsockname()[0]
    with socket.create_server((host, 0)) as free:
        port = free.getsockname()[1]
    with tempfile.TemporaryDirectory() as home:

        def run(program: str, *words: str) -> None:
            line = [str(programs / program), "-D", f"{home}/data", *words]
            subprocess.run(line, user=user, cwd=home, check=True, stdout=subprocess.DEVNULL)

        if user:
            shutil.chown(home, user)
        run("initdb", "-A", "trust", "-U", "postgres", "-E", "UTF8", "--no-sync")
        Path(home, "data/pg_hba.conf").write_text("host all all samenet trust")
        options = f"-k {home} -h {host} -p {port} -F -c wal_level=logical"
        run("pg_ctl", "-w", "-l", f"{home}/log", "-o", options, "start")
        (stage.record / "source").write_text(f"host={host} port={port} user=postgres dbname=postgres")
        try:
            yield
        finally:
            run("pg_ctl", "-m", "immediate", "stop")


def set_up(stage: Stage) -> None:
    source, admin = at_source(stage, "follower"), Client(stage, "follower", SETTINGS)
    source.ask(f"{TABLE}; {chain.NUMBERS}; {chain.first_row('stock', OWNER)}; CREATE PUBLICATION p FOR TABLE stock")
    admin.ask(f"{TABLE} DISTRIBUTED BY (id)")
    admin.ask(f"CREATE SUBSCRIPTION follower CONNECTION '{source.node['dsn']}' PUBLICATION p")
    wait_for(admin, source)


def wait_for(admin: Client, source: Client) -> None:
    deadline, expected = time.monotonic() + GIVE_UP_S, source.ask(DIGEST)
    while (rows := admin.insist("wait", DIGEST).rows) != expected and time.monotonic() < deadline:
        time.sleep(0.5)
    with admin.call("caught up") as call:
        call.rows, call.expected = rows, expected


def write(stage: Stage, position: int) -> None:
    client = at_source(stage, f"follower{position}")

    def draw() -> list[chain.Statement]:
        return [chain.bulk_change("stock", OWNER, ROWS, client.rng) for _ in range(client.rng.randint(1, 3))]

    chain.write(client, "stock", OWNER, draw, pause_s=0.3)


def read(stage: Stage, position: int) -> None:
    client = Client(stage, f"follower{position}", SETTINGS)
    while stage.goes_on():
        with client.call("followed rows", OWNER) as call:
            call.rows = client.ask(DIGEST)
        time.sleep(0.1)


def finish(stage: Stage) -> None:
    wait_for(Client(stage, "follower", SETTINGS), at_source(stage, "follower"))


def judge(record: list[Call]) -> Iterator[Breach]:
    versions = chain.Versions(record, "stock", OWNER)
    reads = [it for it in record if it.kind == "followed rows" and it.state == "ok"]
    yield from ((f"in a subscription, {what}", it) for it in reads for what in versions.judge(it.rows, 0, it.end))
    yield from chain.judge_order(reads)


ERRORS: dict[str, tuple[str, ...]] = dict.fromkeys(["stock write", "followed rows", "caught up"], ())
SCENE = Scene(set_up, [write, read], judge, ERRORS, finish, postgres)
