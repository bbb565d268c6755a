"""What the scenes of scenes.py share: clients that record their calls, and the rule for what a snapshot must hold."""

import json
import os
import random
import re
import subprocess
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import AbstractContextManager, contextmanager
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any

import psycopg
from launched import Launched, Node

GIVE_UP_S = 180  # Of a statement, and of repeating one that must succeed.
IN_DOUBT = ("40003", "lost")
KEY, SECRET = "AKIACHECK", "the-secret-of-the-check"  # Of the S3 server that scenes.py starts.
Rows = list[list[Any]]


@dataclass
class Call:
    kind: str
    client: str
    node: str
    start: float
    end: float = 0
    number: int = 0
    state: str = "ok"
    error: str = ""
    sent: list[str] = field(default_factory=list)
    rows: Rows = field(default_factory=list)
    expected: Rows | None = None


Breach = tuple[str, Call]


class Failure(Exception):
    """Of Flight, or of a command. Without a SQLSTATE in its text, the outcome is unknown."""

    def __init__(self, text: str) -> None:
        super().__init__(text)
        found = re.search(r"SQLSTATE:? (\w{5})", text)
        self.sqlstate = found[1] if found else None


@dataclass
class Stage:
    cluster: Launched
    record: Path
    seed: int
    lake: str  # The URL of a location.
    endpoint: str = ""  # Of S3, if the location is there.

    def goes_on(self) -> bool:
        return not (self.record / "ended").exists()

    def note(self, call: Call) -> None:
        with (self.record / f"{call.client}.calls").open("a") as file:
            print(json.dumps(asdict(call)), file=file)


def plain(rows: Iterable[Iterable[Any]]) -> Rows:
    return [[it if it is None or isinstance(it, str) else int(it) for it in row] for row in rows]


class Client:
    """Now and then, and after every error, it turns to another node."""

    def __init__(self, stage: Stage, name: str, setup: str, user: str | None = None) -> None:
        self.stage, self.name, self.rng = stage, name, random.Random(f"{stage.seed} {name}")
        self.setup = f"SET statement_timeout = '{GIVE_UP_S}s'; {setup}"
        self.login: dict[str, Any] = {"user": user, "password": user} if user else {}
        self.connection: psycopg.Connection[Any] | None = None
        self.node: Node = {}
        self.sent: list[str] = []

    def connected(self) -> psycopg.Connection[Any]:
        deadline = time.monotonic() + GIVE_UP_S
        while self.connection is None:
            try:
                self.node = self.rng.choice(self.stage.cluster.nodes())
                fresh = psycopg.connect(self.node["dsn"], autocommit=True, connect_timeout=3, **self.login)
                fresh.execute(self.setup.encode())
                self.connection = fresh
            except psycopg.Error:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.2)
        return self.connection

    def leave(self) -> None:
        if self.connection:
            self.connection.close()
        self.connection = None

    def ask(self, sql: str, *values: Any) -> Rows:
        """The rows, or else their count. With values, the statement is prepared."""
        self.sent.append(f"{sql} {values}" if values else sql)
        cursor = self.connected().execute(sql.encode(), values or None, prepare=bool(values))
        return plain(cursor.fetchall()) if cursor.description else [[cursor.rowcount]]

    @contextmanager
    def call(self, kind: str, number: int = 0, usual: str = "ok") -> Iterator[Call]:
        """Records the call, and swallows its error. After the `usual` one, the client keeps its session."""
        connection = self.connected()
        call = Call(kind, self.name, self.node["name"], time.monotonic(), number=number)
        self.sent = call.sent
        try:
            yield call
        except (psycopg.Error, Failure) as error:
            call.state = error.sqlstate if error.sqlstate and not connection.closed else "lost"
            call.error = str(error)[:500]
        call.end = time.monotonic()
        self.stage.note(call)
        if call.state not in ("ok", usual) or self.rng.random() < 0.03:
            self.leave()

    def insist(self, kind: str, sql: str, number: int = 0, if_done: str = "ok") -> Call:
        """Repeats a statement until it succeeds, or fails with `if_done`."""
        deadline = time.monotonic() + GIVE_UP_S
        while True:
            with self.call(kind, number) as call:
                call.rows = self.ask(sql)
            if call.state in ("ok", if_done):
                return call
            if time.monotonic() > deadline or call.state[:2] in ("0A", "42"):
                raise RuntimeError(call)
            time.sleep(0.3)


def command(client: Client, *words: str) -> str:
    """Runs one of the program's tools against the client's node, and gives what it has printed."""
    stage = client.stage
    keys = {"AWS_ENDPOINT_URL": stage.endpoint, "AWS_ACCESS_KEY_ID": KEY, "AWS_SECRET_ACCESS_KEY": SECRET}
    client.sent.append(" ".join(words))
    line = [str(stage.cluster.binary), *words, "--dsn", client.node["dsn"]]
    done = subprocess.run(line, env=os.environ | (keys if stage.endpoint else {}), capture_output=True, text=True)
    client.leave()  # Or it would not notice that its node has been restarted meanwhile.
    if done.returncode:
        raise Failure(done.stderr[-500:])
    return done.stdout + done.stderr


Work = Callable[[Stage, int], None]


@dataclass
class Scene:
    set_up: Callable[[Stage], None]
    clients: list[Work]  # Each gets a process, and its position in this list.
    judge: Callable[[list[Call]], Iterable[Breach]]
    errors: dict[str, tuple[str, ...]]  # Each kind of call, and the errors that it may get without any fault.
    finish: Callable[[Stage], None] | None = None
    server: Callable[[Stage], AbstractContextManager[None]] | None = None  # Another program that it needs.


def read_calls(record: Path) -> list[Call]:
    lines = (line for path in record.glob("*.calls") for line in path.read_text().splitlines())
    return sorted((Call(**json.loads(line)) for line in lines), key=lambda call: call.start)


def surely_before(write: Call | None, read: Call) -> bool:
    return write is not None and write.state == "ok" and write.end < read.start


def maybe_before(write: Call | None, read: Call) -> bool:
    return write is not None and write.state in ("ok", *IN_DOUBT) and write.start < read.end
