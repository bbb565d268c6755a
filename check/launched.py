"""A cluster that `shardline cluster up` has started on this machine: sessions on it, and ordinary faults."""

import json
import os
import random
import signal
import subprocess
import time
import urllib.request
from pathlib import Path
from typing import Any

import psycopg

Row = tuple[str | None, ...]
Node = dict[str, Any]
RECONNECT_S = 120
MOST_ADDED_NODES = 3
SLOW_S = 12


class Session:
    """Gives values as the server wrote them. After losing its connection, it takes one of the addresses anew."""

    def __init__(self, dsns: list[str], setup: str = "SELECT 1") -> None:
        self.dsns, self.setup, self.tag = dsns, setup, ""
        self.connection: psycopg.Connection[Any] | None = None

    def connected(self) -> psycopg.Connection[Any]:
        deadline = time.monotonic() + RECONNECT_S
        while self.connection is None or self.connection.closed:
            try:
                fresh = psycopg.connect(random.choice(self.dsns), autocommit=True, connect_timeout=5)
                fresh.execute(self.setup.encode())
                self.connection = fresh
            except psycopg.Error:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.2)
        return self.connection

    def rows(self, sql: str, values: list[Any] | None = None, prepare: bool = False) -> list[Row]:
        """Those of the first statement."""
        cursor = self.connected().execute(sql.encode(), values, prepare=prepare)
        result, self.tag = cursor.pgresult, cursor.statusmessage or ""
        assert result is not None
        cells = ([result.get_value(row, at) for at in range(result.nfields)] for row in range(result.ntuples))
        return [tuple(None if it is None else bytes(it).decode() for it in row) for row in cells]

    def close(self) -> None:
        if self.connection:
            self.connection.close()


def slow_down(pid: int) -> None:
    """The process runs a tenth of the time, in slices so short that it answers every ping."""
    for _ in range(10 * SLOW_S):
        for which, seconds in (signal.SIGSTOP, 0.09), (signal.SIGCONT, 0.01):
            os.kill(pid, which)
            time.sleep(seconds)


class Launched:
    def __init__(self, binary: Path, directory: Path) -> None:
        self.binary, self.directory, self.added = binary, directory, 0
        self.victims: list[Node] = []  # Of the latest fault.

    def nodes(self) -> list[Node]:
        return list(json.loads((self.directory / "cluster.json").read_text())["nodes"])

    def dsns(self) -> list[str]:
        return [node["dsn"] for node in self.nodes()]

    def launcher(self, verb: str, *more: str) -> None:
        command = [str(self.binary), "cluster", verb, "--dir", str(self.directory), *more]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def leader(self) -> Node | None:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        for node in self.nodes():
            try:
                with opener.open(f"http://{node['http']}/metrics", timeout=5) as page:
                    if b"\nshardline_catalog_leader 1" in page.read():
                        return node
            except OSError:
                continue
        return None

    def inflict(self, kind: str, rng: random.Random) -> str:
        """Makes one fault and undoes it: kill, pause, slow or stop, each also with -leader; kill-all; or add."""
        self.victims = []
        if kind == "add":
            if self.added == MOST_ADDED_NODES:
                return "no fault"
            self.added += 1
            self.launcher("add", "--nodes", "1")
            return kind
        verb, _, whom = kind.partition("-")
        leader = self.leader() if whom == "leader" else None
        victims = self.victims = self.nodes() if whom == "all" else [leader or rng.choice(self.nodes())]
        if verb == "slow":
            slow_down(victims[0]["pid"])
            return verb
        for victim in victims:
            os.kill(victim["pid"], {"kill": signal.SIGKILL, "pause": signal.SIGSTOP, "stop": signal.SIGTERM}[verb])
        time.sleep(rng.choice([0.2, 1, 3, 8]))
        if verb == "pause":
            for victim in victims:
                os.kill(victim["pid"], signal.SIGCONT)
        elif verb == "stop":
            self.launcher("restart", "--node", victims[0]["name"])
        else:
            self.launcher("up")
        return verb if whom == "leader" and not leader else kind
