"""Races small writes on a few keys while nodes fail, records every request and reply, and judges the record.

Each write to `lists` appends a token of its own to a row, so the last value is the history of that row. `claims` has
two keys, and its rows come and go.
"""

import argparse
import itertools
import json
import random
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, wait
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any

import psycopg
from launched import Launched, Row, Session

SETUP = """DROP SCHEMA IF EXISTS hot CASCADE; CREATE SCHEMA hot;
    CREATE TABLE lists (k integer PRIMARY KEY, tokens text NOT NULL, n integer NOT NULL DEFAULT 1) {};
    CREATE TABLE claims (k integer PRIMARY KEY, u integer UNIQUE, token text, drawn bigserial)"""
SETTINGS = "SET search_path = hot; SET statement_timeout = '90s'; SET shardline.reuse = always"
UPSERT = "INSERT INTO lists {} ON CONFLICT (k) DO UPDATE SET tokens = lists.tokens || excluded.tokens, n = lists.n + 1"
MERGE = """MERGE INTO lists l USING (VALUES (%s::integer, %s::text)) s (k, t) ON l.k = s.k
    WHEN MATCHED THEN UPDATE SET tokens = tokens || t, n = n + 1 WHEN NOT MATCHED THEN INSERT VALUES (s.k, t)"""
KEY_LIFE_S, CLAIMS, BULK_ROWS = 0.5, 12, [2500, 17_000]


@dataclass
class Request:
    kind: str
    sql: str
    values: list[Any]
    keys: list[int]
    token: str = ""
    start: float = 0
    end: float = 0
    state: str = "ok"
    count: int = 0
    rows: list[Row] = field(default_factory=list)

    def took_effect(self) -> bool:
        return self.state == "ok" and self.count > 0

    def is_in_doubt(self) -> bool:
        return self.state in ("40003", "lost")

    def send(self, session: Session, prepare: bool = False) -> "Request":
        connection = session.connected()
        self.start = time.monotonic()
        try:
            literal = self.sql % tuple(map(repr, self.values))
            self.rows = session.rows(self.sql, self.values, True) if prepare else session.rows(literal)
            self.count = int(session.tag.split()[-1])
        except psycopg.Error as error:
            self.state, self.rows = "lost" if connection.closed else str(error.sqlstate), [(str(error),)]
        self.end = time.monotonic()
        return self


def scan(first: int, last: int) -> Request:
    return Request(
        "read", "SELECT k, tokens FROM lists WHERE k BETWEEN %s AND %s", [first, last], [*range(first, last + 1)]
    )


def all_claims() -> Request:
    return Request("claims", "SELECT k, u, token FROM claims", [], [])


def draw(rng: random.Random, first: int, token: str) -> Request:
    key, other = rng.sample(range(first, first + 4), 2)
    claim, second, upsert = rng.randrange(CLAIMS), rng.randrange(CLAIMS), UPSERT.format("VALUES (%s, %s)")
    if rng.random() < 0.004:
        rows = (
            f"SELECT %s::integer, %s::text UNION ALL SELECT -x, '' FROM generate_series(1, {rng.choice(BULK_ROWS)}) x"
        )
        sql = rng.choice([UPSERT, "INSERT INTO lists {}"]).format(rows)
        return Request("append", f"{sql}; DELETE FROM lists WHERE k < 0", [first + 4, token], [first + 4], token)
    conflict = rng.choice(["", "ON CONFLICT DO NOTHING"])
    append = rng.choice(
        [upsert, f"{upsert} RETURNING k, tokens", MERGE, f"INSERT INTO lists VALUES (%s, %s) {conflict}"]
    )
    update = "UPDATE lists SET tokens = tokens || %s, n = n + 1 WHERE k = %s"
    insert = f"INSERT INTO claims VALUES (%s, %s, %s) {conflict} RETURNING drawn"
    return rng.choice(
        [Request("append", append, [key, token], [key], token)] * 3
        + [
            Request("append", update, [token, key], [key], token),
            Request("append", f"{upsert}; {upsert}", [key, token, other, token], [key, other], token),
            Request("read", "SELECT k, tokens FROM lists WHERE k = %s", [key], [key]),
            Request("sum", "SELECT sum(n), count(*) FROM lists WHERE k = %s", [key], [key]),
            scan(max(0, first - 2), first + 4),
            Request("claim", insert, [claim, second, token], [claim], token),
            Request("move", "UPDATE claims SET u = %s WHERE k = %s", [second, claim], [claim]),
            Request("release", "DELETE FROM claims WHERE k = %s RETURNING token", [claim], [claim]),
            all_claims(),
        ]
    )


def client(cluster: Launched, name: str, began: float, seconds: float) -> list[Request]:
    rng, session = random.Random(name), Session(cluster.dsns(), SETTINGS)
    record: list[Request] = []
    while (age := time.monotonic() - began) < seconds:
        request = draw(rng, int(age / KEY_LIFE_S), f"{name}.{len(record)} ")
        record.append(request.send(session, ";" not in request.sql and rng.random() < 0.5))
    return record


def lists_in(request: Request) -> dict[int, list[str]]:
    return {int(key or 0): [f"{it} " for it in (tokens or "").split()] for key, tokens in request.rows}


def judge_lists(record: list[Request]) -> Iterator[tuple[str, Request]]:
    """The last read comes after all writes, and has all keys."""
    reads = [it for it in record if it.kind == "read" and it.state == "ok"]
    final, writes = defaultdict(list, lists_in(reads[-1])), {it.token: it for it in record if it.kind == "append"}
    lengths: dict[int, list[tuple[Request, int]]] = defaultdict(list)
    for write in writes.values():
        found = {final[key].count(write.token) for key in write.keys}
        if found not in ([{0}, {1}] if write.is_in_doubt() else [{int(write.took_effect())}]):
            yield f"a write is there {found} times", write
        elif write.took_effect():
            for key in write.keys:
                length = final[key].index(write.token) + 1
                lengths[key].append((write, length))
                if write.rows and lists_in(write) != {key: final[key][:length]}:
                    yield "RETURNING gave what was not stored", write
    for read in reads:
        seen = lists_in(read)
        if len(seen) != len(read.rows) or not set(seen) <= set(read.keys):
            yield "a key is doubled, or was not asked for", read
        for key in read.keys:
            tokens = seen.get(key, [])
            lengths[key].append((read, len(tokens)))
            if tokens != final[key][: len(tokens)] or any(key not in writes[it].keys for it in tokens):
                yield "a read saw what was not committed", read
            if any(it not in seen.get(k, []) for it in tokens for k in writes[it].keys if k in read.keys):
                yield "a read saw half a transaction", read
    for read in (it for it in record if it.kind == "sum" and it.state == "ok"):
        total, rows = (int(it or 0) for it in read.rows[0])
        lengths[read.keys[0]].append((read, total))
        if rows != min(total, 1) or total > len(final[read.keys[0]]):
            yield "a sum is wrong", read
    for known in lengths.values():
        for request, length in known:
            if any(earlier.end < request.start and its > length for earlier, its in known):
                yield "a snapshot is stale", request


def judge_claims(record: list[Request]) -> Iterator[tuple[str, Request]]:
    claims = {it.token: it for it in record if it.kind == "claim" and (it.took_effect() or it.is_in_doubt())}
    doubts = [it for it in record if it.kind == "release" and it.is_in_doubt()]
    released: dict[str | None, Request] = {}
    drawn: dict[str | None, Request] = {}
    for request in (it for it in record if it.kind in ("release", "claim") and it.took_effect()):
        known = released if request.kind == "release" else drawn
        if request.count > 1 or known.setdefault(request.rows[0][0], request) is not request:
            yield "a row was deleted twice, or a number drawn twice", request
    yield from (("a failed insert was deleted", it) for token, it in released.items() if token not in claims)
    lives = []  # When a row must be there.
    for claim in drawn.values():
        unsure = [it.start for it in doubts if it.keys == claim.keys]
        end = released[claim.token].start if claim.token in released else min(unsure, default=float("inf"))
        lives.append((claim.end, end, claim.token))
    for read in (it for it in record if it.kind == "claims" and it.state == "ok"):
        tokens = {row[2] for row in read.rows}
        if any(len({row[at] for row in read.rows}) != len(read.rows) for at in range(3)):
            yield "a key is doubled", read
        if any(it not in claims or it in released and released[it].end < read.start for it in tokens):
            yield "a row is there that was deleted, or never committed", read
        if any(start < read.start and read.end < end and token not in tokens for start, end, token in lives):
            yield "a row is missing", read


def main(args: argparse.Namespace) -> bool:
    cluster, rng = Launched(args.binary, args.dir), random.Random(args.seed)
    admin, faults = Session(cluster.dsns(), SETTINGS), itertools.cycle(args.faults.split(","))
    admin.rows(SETUP.format("DISTRIBUTED REPLICATED" if args.replicated else ""))
    admin.rows(f"CREATE DERIVED TABLE sums_{args.seed} AS SELECT k, sum(n) FROM lists GROUP BY k")
    admin.close()
    began = time.monotonic()
    counts: Counter[str] = Counter()
    with ProcessPoolExecutor(args.clients) as pool:
        clients = [pool.submit(client, cluster, f"{args.seed}.{at}", began, args.seconds) for at in range(args.clients)]
        while wait(clients, rng.uniform(2, 7)).not_done:
            if args.faults and time.monotonic() < began + args.seconds:
                counts[f"fault: {cluster.inflict(next(faults), rng)}"] += 1
    record = [request for it in clients for request in it.result()]
    last = [scan(0, int(args.seconds / KEY_LIFE_S) + 5).send(admin), all_claims().send(admin)]
    record += last
    args.record.write_text("".join(json.dumps(asdict(it)) + "\n" for it in record))
    breaches = [*judge_lists(record), *judge_claims(record)]
    breaches += [("an internal error", it) for it in record if it.state.startswith("XX")]
    lone = [it for it in record if "ON CONFLICT" in it.sql and ";" not in it.sql]
    breaches += [("an upsert lost a race", it) for it in lone if it.state in ("23505", "40001")]
    breaches += [("a last read failed", it) for it in last if it.state != "ok"]
    counts.update([f"{it.kind} {it.state}" for it in record] + [f"BREACH: {it[0]}" for it in breaches])
    for name, count in sorted(counts.items()):
        print(f"{count:9} {name}")
    for what, request in breaches[:5]:
        print(f"{what}: {request}"[:900])
    return bool(breaches)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/shardline"))
    parser.add_argument("--dir", type=Path, required=True, help="of a running cluster that holds nothing of value")
    parser.add_argument("--record", type=Path, required=True, help="a file for all requests and replies")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--clients", type=int, default=8)
    parser.add_argument("--replicated", action="store_true", help="keep all of `lists` on every node")
    parser.add_argument("--faults", default="kill-leader,pause,add,kill,pause-leader,stop-leader,kill-all")
    sys.exit(main(parser.parse_args()))
