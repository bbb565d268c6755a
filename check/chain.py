"""A chain is a series of transactions on the rows of one owner in a table. Row 0 counts them: that is the version.

SQLite runs each transaction first. So a digest of the rows, however it is read, must be SQLite's for its version.
"""

import itertools
import random
import sqlite3
import time
from bisect import bisect_left
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from typing import Any

from scene import GIVE_UP_S, IN_DOUBT, Breach, Call, Client, Rows, plain

COLUMNS = "(owner integer, id integer, a bigint, b bigint, note text, PRIMARY KEY (owner, id))"
INTO = "(owner, id, a, b, note)"
DIGEST = """SELECT max(CASE WHEN id = 0 THEN a END), count(*), sum(id), sum(a * (id % 7 + 1)), sum(b * (id % 5 + 1)),
    sum(length(note) * (id % 3 + 1)), count(note), sum(b) FILTER (WHERE note LIKE '%7%') FROM {} WHERE owner = {}"""
MOST_ROWS = 60_000
NUMBERS = f"CREATE TABLE numbers AS SELECT n FROM generate_series(1, {MOST_ROWS}) AS series (n)"
SAVED_BEFORE: Rows = [["an earlier try was saved"]]


@dataclass
class Statement:
    sql: str
    batch: list[tuple[Any, ...]] = field(default_factory=list)  # Parameters, if it is sent many times in a pipeline.
    for_sqlite: str = ""

    def send(self, client: Client) -> int:
        if not self.batch:
            return int(client.ask(self.sql)[0][0])
        client.sent.append(f"{self.sql} {len(self.batch)} times")
        cursor = client.connected().cursor()
        cursor.executemany(self.sql.encode(), self.batch)
        return int(cursor.rowcount)

    def replay(self, oracle: sqlite3.Connection) -> int:
        if self.batch:
            return oracle.executemany(self.sql.replace("%s", "?"), self.batch).rowcount
        return oracle.execute(self.for_sqlite or self.sql).rowcount


def bulk_change(table: str, owner: int, rows: int, rng: random.Random) -> Statement:
    """Changes anything from one row to all, and in an UPDATE any of the columns."""
    step, salt = rng.choice([1, 2, 3, 11, 97, rows // 3]), rng.randrange(1, 9973)
    rest = rng.randrange(step)
    some = f"owner = {owner} AND id > 0 AND id % {step} = {rest}"
    source = f"""SELECT {owner} AS owner, n AS id, n * {salt % 99} % 9973 AS a, {salt} AS b, 'n' || (n + {salt}) AS note
        FROM numbers WHERE n <= {rows} AND n % {step} = {rest}"""
    insert = f"INSERT INTO {table} {INTO} {source} ON CONFLICT (owner, id) DO"
    upsert = f"{insert} UPDATE SET b = ({table}.b + excluded.a) % 9973"
    merge = f"""MERGE INTO {table} t USING ({source}) s ON t.owner = s.owner AND t.id = s.id
        WHEN MATCHED THEN UPDATE SET b = (t.b + s.a) % 9973
        WHEN NOT MATCHED THEN INSERT {INTO} VALUES (s.owner, s.id, s.a, s.b, s.note)"""
    changes = [
        f"UPDATE {table} SET a = (a * 3 + {salt}) % 9973 WHERE {some}",
        f"UPDATE {table} SET a = b, b = a WHERE {some}",
        f"UPDATE {table} SET note = CASE WHEN a % 9 > 0 THEN 'u' || (a + b) END WHERE {some}",
        f"UPDATE {table} SET b = (b + n) % 9973 FROM numbers WHERE n = a AND {some}",
        f"DELETE FROM {table} WHERE {some} AND a % 3 = 0",
        f"{insert} NOTHING",
        upsert,
    ]
    return rng.choice([*map(Statement, changes), Statement(merge, for_sqlite=upsert)])


def first_row(table: str, owner: int) -> str:
    return f"INSERT INTO {table} {INTO} VALUES ({owner}, 0, 0, 0, '')"


def write(client: Client, table: str, owner: int, draw: Callable[[], list[Statement]], pause_s: float = 0) -> None:
    """Repeats each transaction until it is known to be saved. Two tries conflict in row 0, so only one can be."""
    oracle = sqlite3.connect(":memory:")
    oracle.executescript(f"CREATE TABLE {table} {COLUMNS}; CREATE TABLE numbers (n integer PRIMARY KEY)")
    oracle.executemany("INSERT INTO numbers VALUES (?)", ((n + 1,) for n in range(MOST_ROWS)))
    oracle.execute(first_row(table, owner))
    counter, statements = f"owner = {owner} AND id = 0", list[Statement]()
    for version in itertools.takewhile(lambda _: client.stage.goes_on(), itertools.count()):
        if version:
            statements = draw()
            statements.insert(
                client.rng.choice([0, len(statements)]), Statement(f"UPDATE {table} SET a = a + 1 WHERE {counter}")
            )
        counts = [[it.replay(oracle) for it in statements]]
        digest, now = plain(oracle.execute(DIGEST.format(table, owner))), time.monotonic()
        client.stage.note(Call(f"{table} state", client.name, "", now, now, owner, rows=digest))
        while statements:
            with client.call(f"{table} write", owner) as call:
                client.ask("BEGIN")
                if client.ask(f"SELECT a FROM {table} WHERE {counter}") == [[version]]:
                    call.rows = SAVED_BEFORE
                else:
                    call.rows, call.expected = [[it.send(client) for it in statements]], counts
                client.ask("COMMIT")
            if call.state == "ok":
                break
            if time.monotonic() > now + 2 * GIVE_UP_S or call.state[:2] in ("0A", "42"):
                raise RuntimeError(call)
        time.sleep(pause_s)


class Versions:
    """What the record says of one chain."""

    def __init__(self, record: list[Call], table: str, owner: int) -> None:
        self.states: list[Rows] = []
        self.may_exist_from: dict[int, float] = {0: 0}
        self.acknowledged: list[float] = [0]
        self.breaches: list[Breach] = []
        for call in (it for it in record if it.number == owner):
            version = len(self.states) - 1
            if call.kind == f"{table} state":
                self.states.append(call.rows)
            elif call.kind == f"{table} write":
                if call.rows == SAVED_BEFORE and version not in self.may_exist_from:
                    self.breaches.append(("a write that failed was saved", call))
                if call.state in ("ok", *IN_DOUBT):
                    self.may_exist_from.setdefault(version, call.start)
                self.acknowledged += [call.end] * (call.state == "ok")

    def judge(self, rows: Rows, start: float, end: float) -> Iterator[str]:
        """The rows must be those of some moment between the two times."""
        version = rows[0][0] if rows else None
        if version is None or self.states[version : version + 1] != [rows]:
            yield "rows are lost, doubled or changed"
        elif version < bisect_left(self.acknowledged, start) - 1:
            yield "an acknowledged write is missing"
        elif self.may_exist_from.get(version, end) >= end:
            yield "a write is seen that was not committed"


def judge_order(reads: Iterable[Call]) -> Iterator[Breach]:
    """No reading of a chain is older than one that ended before it began."""
    newest, events = 0, [(at, it) for it in reads if it.rows and it.rows[0][0] is not None for at in (it.start, it.end)]
    for at, read in sorted(events, key=lambda event: event[0]):
        if at == read.end:
            newest = max(newest, read.rows[0][0])
        elif read.rows[0][0] < newest:
            yield "a snapshot is older than an earlier one", read


def judge_reads(record: list[Call], table: str, owner: int, kinds: Iterable[str]) -> Iterator[Breach]:
    versions = Versions(record, table, owner)
    reads = [it for it in record if it.kind in kinds and it.number == owner and it.state == "ok"]
    yield from versions.breaches
    yield from ((what, it) for it in reads for what in versions.judge(it.rows, it.start, it.end))
    yield from judge_order(reads)
