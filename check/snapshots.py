"""Checks that one order of commits and snapshots, true to real time, explains every row that any client got."""

import graphlib
import math
import sqlite3
from collections import defaultdict

import workload

CONTROL = ("BEGIN", "COMMIT", "ROLLBACK", workload.WRITE_FILES)


def may_have_committed(operation):
    return operation["outcome"] != "failed" and operation["statements"][-1]["sql"] != "ROLLBACK"


def bag(rows):
    return tuple(sorted(map(tuple, rows), key=repr))


class Reference:
    """The single-node database that answers are compared with."""

    def __init__(self):
        self.db = sqlite3.connect(":memory:", isolation_level=None)
        for table, (columns, _) in workload.TABLES.items():
            self.db.execute(f"CREATE TABLE {table} ({columns})")
            key = "order_id" if "order_id" in columns else columns.split()[0]
            self.db.execute(f"CREATE INDEX {table}_key ON {table} ({key})")
        self.db.execute(f"CREATE TABLE ledger ({workload.LEDGER_COLUMNS})")
        for table, rows in workload.FIRST_ROWS.items():
            self.apply(workload.copy(table, rows))

    def apply(self, statement):
        if "sent" not in statement:
            return self.db.execute(statement.get("replay", statement["sql"])).rowcount
        marks = ", ".join("?" * len(statement["sent"][0]))
        return self.db.executemany(f"INSERT INTO {statement['table']} VALUES ({marks})", statement["sent"]).rowcount

    def answer(self, name):
        return bag(self.db.execute(workload.query(name)["sql"]))


class Stream:
    """Replays one stream. `prefixes[query, answer]` holds the numbers of commits after which that is the answer."""

    def __init__(self, number, writes, reference, broken):
        self.commits, self.prefixes = [], defaultdict(set)
        db = reference.db
        db.execute("BEGIN")
        self.note_answers(reference)
        for write in writes:
            db.execute("SAVEPOINT write")
            for statement in write["statements"]:
                if "query" in statement:
                    if "rows" in statement and number in (statement["streams"] or [number]):
                        own = bag(row for row in statement["rows"] if row[0] == number)
                        if own != reference.answer(statement["query"]):
                            broken("own writes", write, f"{statement['query']} got {own[:4]} for its own stream")
                elif statement["sql"] not in CONTROL and not statement.get("is_aside"):
                    count = reference.apply(statement)
                    if statement.get("count", count) != count:
                        broken("row count", write, f"{statement['count']} and not {count}: {statement['sql'][:120]}")
            if may_have_committed(write):
                self.commits.append(write)
                self.note_answers(reference)
            else:
                db.execute("ROLLBACK TO write")
        db.execute("ROLLBACK")

    def note_answers(self, reference):
        for name in workload.ALL_QUERIES:
            self.prefixes[name, reference.answer(name)].add(len(self.commits))


def commit_end(write):
    return write["end"] if write["outcome"] == "ok" else math.inf


def commit_start(write):
    return write["statements"][-1]["start"]


def prefixes_seen(operation, reads, streams, broken):
    """For each stream that the operation read, the prefixes that fit all its answers."""
    fitting = {}
    for read in reads:
        rows = defaultdict(list)
        for row in read["rows"]:
            rows[row[0]].append(row)
        asked = streams.keys() & (read["streams"] or streams.keys())
        if rows.keys() - asked:
            broken("wrong rows", operation, f"{read['query']} has rows of streams {rows.keys() - asked}")
        for number in asked - {operation.get("stream")}:
            fits = streams[number].prefixes.get((read["query"], bag(rows[number])))
            if not fits:
                got = f"{len(rows[number])} rows, {rows[number][:4]}"
                broken("wrong rows", operation, f"{read['query']} fits no state of stream {number}: {got}")
                return {}
            fitting[number] = fitting.get(number, fits) & fits
            if not fitting[number]:
                broken("two snapshots", operation, f"its queries saw different states of stream {number}")
                return {}
    return fitting


def check(operations, broken):
    writes = defaultdict(list)
    for operation in operations:
        if "stream" in operation:
            writes[operation["stream"]].append(operation)
    reference = Reference()
    streams = {number: Stream(number, writes[number], reference, broken) for number in writes}

    # Each commit and each snapshot happens at one instant within a known span, and some must come before others.
    spans, before = {}, defaultdict(set)
    for number, stream in streams.items():
        for i, write in enumerate(stream.commits, 1):
            spans["commit", number, i] = (commit_start(write), commit_end(write), write)
            before["commit", number, i] = {("commit", number, i - 1)} if i > 1 else set()
    for i, operation in enumerate(operations):
        reads = [s for s in operation["statements"] if "query" in s and "rows" in s]
        if not reads:
            continue
        start, end = operation["statements"][0]["start"], reads[0]["end"]
        spans["snapshot", i] = (start, end, operation)
        for number, fits in prefixes_seen(operation, reads, streams, broken).items():
            commits = streams[number].commits
            least = sum(commit_end(write) < start for write in commits)
            most = sum(commit_start(write) < end for write in commits)
            timely = [k for k in fits if least <= k <= most]
            if not timely:
                what = "acknowledged write not seen" if min(fits) < least else "write seen before its commit"
                broken(what, operation, f"saw {sorted(fits)} commits of stream {number}, and not {least} to {most}")
                break
            if min(timely) > 0:
                before["snapshot", i].add(("commit", number, min(timely)))
            if max(timely) < len(commits):
                before["commit", number, max(timely) + 1].add(("snapshot", i))
    check_order(spans, before, broken)


def check_order(spans, before, broken):
    """Gives every instant its earliest possible time. That fails only if no order at all exists."""
    try:
        order = list(graphlib.TopologicalSorter(before).static_order())
    except graphlib.CycleError as cycle:
        return broken("no single order", spans[cycle.args[1][0]][2], f"a cycle: {cycle.args[1][:12]}")
    earliest = {}
    for instant in order:
        start, end, operation = spans[instant]
        earliest[instant] = max([start, *(earliest[other] for other in before[instant])])
        if earliest[instant] > end:
            cause = max(before[instant], key=earliest.get)
            broken("no single order", operation, f"{instant} must follow {cause}, which came after it had ended")
            earliest[instant] = end
