#!/usr/bin/env python3
"""A help desk's dashboards beside small transactions. One of its 4,000 accounts has 15% of the rows and of the queries."""

import asyncio
import datetime
import gc
import os
import random
import signal
import sys
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from multiprocessing import get_context

import psycopg
from rig import Rig, Rows, are_equal, options, started, statements

TICKETS_PER_GB = 3_400_000
ACCOUNTS = 4000
LAYOUTS = {
    "accounts": ") DISTRIBUTED BY (account_id)", "agents": ") DISTRIBUTED BY (agent_id)",
    "requesters": ") DISTRIBUTED BY (email)", "tickets": ") DISTRIBUTED BY (account_id)",
    "replies": ") DISTRIBUTED BY (account_id)", "ratings": ") DISTRIBUTED BY (ticket_id)",
}  # fmt: skip
QUERIES = list(statements("helpdesk_queries.sql").values())
PROCESSES, READERS_EACH, WRITERS_EACH = 4, 96, 24
CHECKED_SHARE, MOST_CHECKED = 0.01, 3000

# The clients must have their requests before the first is due.
HANDED_OVER_PER_SECOND = 50_000

# A request that is not answered by then has failed.
PATIENCE_SECONDS = 30

# Transactions write only tickets of this day, which no query reads. So every answer is that of the loaded rows.
TODAY = "2027-01-10"


@dataclass
class Request:
    due: float
    sql: str
    is_write: bool
    is_checked: bool = False
    was_sent: bool = False
    wait: float = float("inf")
    answer: Rows = ()


def transaction(account: int, ticket: int) -> str:
    replies = (f"({account}, {ticket * 4 + k}, {ticket}, {account * 12 + k}, '{TODAY}', 'chat', 9)" for k in range(3))
    return f"""INSERT INTO tickets VALUES ({account}, {ticket}, 'r7@customer.example', {account * 12}, '{TODAY}', 'open',
                   'normal', 'Cannot log in', NULL);
               INSERT INTO replies VALUES {", ".join(replies)};
               UPDATE tickets SET state = 'solved' WHERE account_id = {account} AND ticket_id = {ticket};
               INSERT INTO ratings VALUES ({ticket}, 5, 'today')"""


def schedule(rig: Rig, dice: random.Random, joins: float, commits: float, seconds: float) -> list[Request]:
    """Accounts ask and write in proportion to their size."""
    sample = f"SELECT account_id, ticket_id FROM tickets WHERE dice(ticket_id, '{dice.random()}') < 0.01 ORDER BY 2"
    tickets, requests, due = rig.duck.execute(sample).fetchall(), [], 0.0
    checked_share = min(CHECKED_SHARE, MOST_CHECKED / max(joins * seconds, 1))
    while (due := due + dice.expovariate(joins + commits)) < seconds:
        account, ticket = dice.choice(tickets)
        if dice.random() < commits / (joins + commits):
            requests.append(Request(due, transaction(account, dice.randrange(1 << 40, 1 << 60)), is_write=True))
            continue
        first = datetime.date(2026, 1, 1) + datetime.timedelta(dice.randrange(350))
        last = first + datetime.timedelta(dice.choice([0, 0, 1, 6]))
        sql = dice.choice(QUERIES).format(account=account, ticket=ticket, first=first, last=last)
        requests.append(Request(due, sql, is_write=False, is_checked=dice.random() < checked_share))
    return requests


def send(dsns: list[str], start: float, requests: list[Request]) -> list[Request]:
    """A wait counts from when its request was due, however slow the cluster is."""

    async def serve(dsn: str, queue: list[Request]) -> None:
        async with await psycopg.AsyncConnection.connect(dsn, autocommit=True, prepare_threshold=None) as client:
            while queue:
                request = queue.pop()
                due = start + request.due
                await asyncio.sleep(due - time.monotonic())
                if time.monotonic() > due + PATIENCE_SECONDS:
                    continue
                request.was_sent = True
                try:
                    cursor = await client.execute(request.sql)
                except psycopg.Error as error:
                    print(error.sqlstate, error, file=sys.stderr)
                    continue
                request.wait = time.monotonic() - due
                request.answer = await cursor.fetchall() if request.is_checked else ()

    async def serve_all() -> None:
        reads, writes = ([it for it in reversed(requests) if it.is_write == kind] for kind in (False, True))
        queues = [reads] * READERS_EACH + [writes] * WRITERS_EACH
        await asyncio.gather(*(serve(dsns[at % len(dsns)], queue) for at, queue in enumerate(queues)))

    gc.freeze()  # A collection over all requests would pause the client, and count as the cluster's wait.
    asyncio.run(serve_all())
    gc.unfreeze()
    return requests


def summary(requests: list[Request], seconds: float) -> str:
    if not requests:
        return "none"
    waits, in_time = sorted(it.wait for it in requests), sum(it.due + it.wait < seconds for it in requests)
    median, slowest = waits[len(waits) // 2], waits[len(waits) * 99 // 100]
    return f"{in_time / seconds:.0f}/s, median {median:.3f} s, slowest 1% {slowest:.3f} s"


def watch(rig: Rig, start: float, seconds: float, kills: bool) -> list[str]:
    """Notes the nodes' files and memory after each whole minute, and kills the last node halfway."""
    notes, moments = [], [(60.0 * minute, False) for minute in range(1, int(seconds // 60) + 1)]
    for moment, is_death in sorted(moments + [(seconds / 2, True)] * kills):
        time.sleep(max(0, start + moment - time.monotonic()))
        if is_death:
            os.kill(rig.nodes[-1]["pid"], signal.SIGKILL)
        else:
            notes.append(rig.footprint())
    return notes


def report_minutes(requests: list[Request], notes: list[str]) -> None:
    waits = defaultdict(list)
    for request in requests:
        waits[int(request.due // 60), request.is_write].append(request.wait)
    for minute, note in enumerate(notes):
        joins, commits = (sorted(waits[minute, kind] or [0]) for kind in (False, True))
        slowest = " and ".join(f"{it[len(it) * 99 // 100]:.3f}" for it in (joins, commits))
        print(f"  minute {minute + 1}: slowest 1% {slowest} s; {note}")


def main() -> None:
    parser = options(__doc__, "4GiB", 5)
    parser.add_argument("--rates", default="1000:200", help="joins and transactions a second; commas make phases")
    parser.add_argument("--seconds", type=float, default=60, help="of each phase")
    parser.add_argument("--kill", action="store_true", help="kill the last node in the middle of the last phase")
    arguments = parser.parse_args()
    dice, phases, done = random.Random(arguments.seed), arguments.rates.split(","), []
    with started(arguments) as rig, ProcessPoolExecutor(PROCESSES, get_context("spawn")) as pool:
        for name, sql in statements("helpdesk_tables.sql").items():
            rig.load(name, LAYOUTS[name], sql.format(accounts=ACCOUNTS, tickets=int(arguments.gb * TICKETS_PER_GB)))
        rig.client.execute("ANALYZE")
        rig.settle()
        dsns = [node["dsn"] for node in rig.nodes[:-1]]
        for number, phase in enumerate(phases, 1):
            joins, commits = map(float, phase.split(":"))
            requests = schedule(rig, dice, joins, commits, arguments.seconds)
            start, cpu_before = time.monotonic() + 4 + len(requests) / HANDED_OVER_PER_SECOND, rig.cpu_seconds()
            parts = [pool.submit(send, dsns, start, requests[part::PROCESSES]) for part in range(PROCESSES)]
            notes = watch(rig, start, arguments.seconds, kills=arguments.kill and number == len(phases))
            requests = [request for part in parts for request in part.result()]
            cores = (rig.cpu_seconds() - cpu_before) / (time.monotonic() - start)
            reads, writes = (summary([it for it in requests if it.is_write == kind], arguments.seconds) for kind in (0, 1))
            print(f"{phase}: joins {reads}; transactions {writes}; {cores:.1f} cores", flush=True)
            report_minutes(requests, notes)
            done += requests
        answered = [it for it in done if it.wait < float("inf")]
        checked = [it for it in answered if it.is_checked]
        wrong = sum(not are_equal(it.answer, rig.duck.execute(it.sql).fetchall()) for it in checked)
        [(tickets, replies, ratings)] = rig.client.execute(
            f"""SELECT (SELECT count(*) FROM tickets WHERE opened_on = '{TODAY}' AND state = 'solved'),
                (SELECT count(*) FROM replies WHERE sent_on = '{TODAY}'), count(*) FROM ratings WHERE theme = 'today'"""
        ).fetchall()
    confirmed, sent = sum(it.is_write for it in answered), sum(it.is_write and it.was_sent for it in done)
    is_whole = confirmed <= tickets <= sent and (replies, ratings) == (3 * tickets, tickets)
    print(f"{len(done) - len(answered)} of {len(done)} failed, and {wrong} of {len(checked)} checked answers were wrong.")
    sys.exit(0 if is_whole and not wrong else f"Wrong: {confirmed} commits left {tickets, replies, ratings} rows.")


if __name__ == "__main__":
    main()
