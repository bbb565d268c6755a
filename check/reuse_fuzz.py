"""Compares answers from derived tables with PostgreSQL's, while their base tables change. See crates/fuzzer."""

import argparse
import itertools
import random
import re
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, wait
from contextlib import suppress
from pathlib import Path

import psycopg
from launched import Launched, Row, Session
from reuse_shapes import COLUMNS, NAMES, TABLES, Dice

STEPS, SHAPES, QUERIES_A_STEP, MOST_TRIES = 25, 5, 12, 200
FAILURES = ("wrong answers", "unexpected errors")
REFUSALS = ("0A000", "42P16", "42P07", "42P01", "42704", "42710")  # Of a definition, its layout or its name.
Pair = tuple[Session, Session]  # Ours, and PostgreSQL's in the same state.
Question = tuple[str, str, Counter[Row]]  # The time zone's setting, the query, and PostgreSQL's answer.


def is_transient(error: psycopg.Error) -> bool:
    return error.sqlstate is None or error.sqlstate[:2] in ("08", "40", "57", "58")


def insist(session: Session, sql: str, if_done: str = "") -> None:
    """`if_done` is the SQLSTATE by which a repetition shows that an earlier try has committed."""
    for tries in range(MOST_TRIES):
        try:
            session.rows(sql)
            return
        except psycopg.Error as error:
            if tries and error.sqlstate == if_done:
                return
            if not is_transient(error) or tries == MOST_TRIES - 1:
                raise
            time.sleep(0.3)


class Trial:
    """One seed, in a schema of its own."""

    def __init__(self, args: argparse.Namespace, seed: int) -> None:
        self.args, self.schema, self.dice = args, f"reuse_{seed}", Dice(seed)
        self.dice.rows = args.rows or self.dice.choice([4, 20, 60, 200, 1500, 1500, 8000])
        self.shapes = [self.dice.shape() for _ in range(SHAPES)]
        self.favorites = [self.dice.query(it) for it in self.shapes * 2 if args.adviser]  # It learns from repetition.
        self.counts: Counter[str] = Counter()
        self.script: list[str] = []
        self.main, self.other, self.old = self.pair(), self.pair(), self.pair()

    def pair(self) -> Pair:
        setup = f"SET search_path = {self.schema}; SET timezone = 'UTC'"
        theirs = f"{setup}; SET enable_nestloop = off; SET work_mem = '64MB'; SET jit = off"  # Or some take minutes.
        dsns = Launched(self.args.binary, self.args.dir).dsns()
        return Session(dsns, f"{setup}; SET statement_timeout = '120s'"), Session([self.args.postgres], theirs)

    def fail(self, kind: str, what: str) -> None:
        self.counts[kind] += 1
        path = self.args.out / f"{self.schema}.sql"
        if not path.exists():
            path.write_text(";\n".join([*self.script, what]))
            print(f"{kind}: {path}\n{what[:1500]}", flush=True)

    def commit(self, sql: str, theirs: str | None = None) -> None:
        """Exactly once, whatever fails."""
        self.script.append(sql)
        self.main[1].rows(theirs or sql)
        if self.args.faults:
            sql = f"INSERT INTO done VALUES ({len(self.script)}); {sql}"
        insist(self.main[0], sql, "23505")
        self.counts["commits"] += 1

    def attempt(self, sql: str) -> None:
        """For statements that change no answer."""
        self.script.append(sql)
        try:
            self.main[0].rows(sql)
            self.counts[sql.split()[0]] += 1
        except psycopg.Error as error:
            self.counts[f"{sql.split()[0]} gave {error.sqlstate}"] += 1
            if not is_transient(error) and error.sqlstate not in REFUSALS:
                self.fail("unexpected errors", f"{sql}\n-- {error.sqlstate} {error}")

    def derive(self, at: int) -> None:
        if not self.args.adviser:
            self.attempt(f"CREATE DERIVED TABLE {self.schema}_{at} AS {self.dice.definition(self.shapes[at])}")

    def question(self, theirs: Session) -> Question:
        sql = self.dice.choice(self.favorites or [self.dice.query(self.dice.choice(self.shapes))])
        zone = f"SET timezone = '{self.dice.choice(['UTC'] * 9 + ['Asia/Tokyo'])}'"
        theirs.rows(zone)
        return zone, sql, Counter(theirs.rows(sql))

    def compare(self, ours: Session, question: Question, place: str) -> None:
        (zone, sql, expected), dice = question, self.dice
        scale = 1 if self.args.adviser else dice.choice([1, 1, 1000, 100_000])
        modes = ["always"] + ["on", "off"] * dice.chance(self.args.all_modes) + ["on"] * 8 * self.args.adviser
        strategy = "auto" if self.args.adviser else dice.choice(["auto"] * 6 + ["broadcast", "shuffle"])
        for mode in modes:
            settings = f"{zone}; SET shardline.size_scale = {scale}; SET shardline.reuse = {mode}"
            settings += f"; SET shardline.join_strategy = {strategy}"
            try:
                ours.rows(settings)
                plan = "" if mode == "off" else "\n".join(str(it[0]) for it in ours.rows(f"EXPLAIN {sql}"))
                found = Counter(ours.rows(sql))
            except psycopg.Error:
                self.script.append(f"{settings}; {sql}")
                raise
            self.counts[f"answers, {mode}"] += 1
            if used := re.findall("Derived table.*", plan):
                lags = any("up to date" not in it for it in used)
                self.counts[f"answers, {mode}, derived, {'with' if lags else 'no'} difference"] += 1
                self.counts[f"derived {place}"] += 1
            if found != expected:
                extra, missing = list((found - expected).items())[:5], list((expected - found).items())[:5]
                self.fail(
                    "wrong answers", f"{settings};\n{sql};\n/* {place}: extra {extra}, missing {missing}\n{plan} */"
                )

    def excuse(self, error: psycopg.Error, pair: Pair) -> None:
        self.counts[f"error {error.sqlstate}"] += 1
        if error.sqlstate != "0A000" and not (self.args.faults and is_transient(error)):
            self.fail("unexpected errors", f"-- {self.script[-1]}\n-- {error.sqlstate} {error}")
        for session in pair:
            session.close()

    def ask(self, pair: Pair, place: str, count: int, first: str = "") -> None:
        """An error ends the transactions of both sessions."""
        try:
            if first:
                self.script.append(f"/* {place}: {first} */")
                for session in pair:
                    session.rows(first)
            for _ in range(count):
                self.compare(pair[0], self.question(pair[1]), place)
        except psycopg.Error as error:
            self.excuse(error, pair)

    def has_old_snapshot(self) -> bool:
        return self.old[1].connected().info.transaction_status == psycopg.pq.TransactionStatus.INTRANS

    def alter(self, table: str) -> None:
        # PostgreSQL's ALTER would wait for the old snapshot's locks, so that answers first, and ends.
        dice, earlier = self.dice, [self.question(self.old[1]) for _ in range(6 * self.has_old_snapshot())]
        self.old[1].close()
        if dice.chance(0.8):
            self.commit(dice.alteration())
        else:
            layout = dice.choice([f"SET {dice.distribution()}", "CLUSTER BY (k)", "CLUSTER BY NONE"])
            self.attempt(f"ALTER TABLE {table} {layout}")
        self.ask(self.other, "after DDL", QUERIES_A_STEP)
        for at in range(SHAPES):
            self.attempt(f"DROP DERIVED TABLE IF EXISTS {self.schema}_{at}")
            self.derive(at)
        try:
            for question in earlier:
                self.compare(self.old[0], question, "in a snapshot from before DDL")
        except psycopg.Error as error:
            self.excuse(error, self.old)
        self.old[0].close()

    def step(self) -> None:
        dice, table = self.dice, self.dice.choice(TABLES)
        if dice.chance(0.2):
            begin = "ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM t0"
            self.ask(self.old, "in an old snapshot", 0, begin)
        if dice.chance(0.02 if self.args.adviser else 0.12):
            self.alter(table)
        if dice.chance(0.08):
            self.attempt(f"ALTER TABLE {table} ADD spare_{len(self.script)} text")
        for _ in range(dice.choice([0, 1, 1, 2, 5])):
            self.commit("; ".join(dice.write() for _ in range(dice.choice([1, 1, 1, 3]))))
        for at in range(SHAPES):
            if dice.chance(0.15) and not self.args.adviser:
                self.attempt(f"REFRESH DERIVED TABLE {self.schema}_{at}")
        if dice.chance(0.1):
            self.attempt(f"ANALYZE {table}")
        self.ask(dice.choice([self.main, self.other]), "at the newest snapshot", QUERIES_A_STEP)
        if self.has_old_snapshot():
            self.ask(self.old, "in an old snapshot", 3)
        if dice.chance(0.15):
            self.ask(self.main, "in a writing transaction", 4, f"BEGIN; {dice.write()}")
            self.ask(self.main, "in a writing transaction", 0, "ROLLBACK")

    def run(self, deadline: float) -> None:
        (ours, theirs), dice = self.main, self.dice
        drop = f"DROP SCHEMA IF EXISTS {self.schema} CASCADE"
        try:
            for session in self.main:
                insist(session, f"{drop}; CREATE SCHEMA {self.schema}; CREATE TABLE done (step integer PRIMARY KEY)")
            for table in TABLES:
                self.commit(
                    f"CREATE TABLE {table} ({COLUMNS}) {dice.distribution()}", f"CREATE TABLE {table} ({COLUMNS})"
                )
                self.commit(f"INSERT INTO {table} ({NAMES}) {dice.source(dice.rows // dice.choice([1, 1, 2, 5]), 0)}")
                theirs.rows(f"ANALYZE {table}")
            dice.last_id = dice.rows
            for at in range(SHAPES):
                self.derive(at)
            for _ in itertools.takewhile(lambda _: time.time() < deadline, range(self.args.steps)):
                self.step()
        except psycopg.Error as error:
            self.excuse(error, self.main)
        for session in (*self.old, *self.other):
            session.close()
        for session in (ours, theirs):
            insist(session, drop)
            session.close()


def work(args: argparse.Namespace, first: int, deadline: float) -> Counter[str]:
    counts: Counter[str] = Counter()
    for seed in itertools.takewhile(lambda _: time.time() < deadline, itertools.count(first, args.clients)):
        trial = Trial(args, seed)
        trial.run(deadline)
        counts += trial.counts + Counter(seeds=1)
    return counts


def main(args: argparse.Namespace) -> bool:
    args.out.mkdir(parents=True, exist_ok=True)
    cluster, rng, deadline = Launched(args.binary, args.dir), random.Random(args.seed), time.time() + args.seconds
    counts: Counter[str] = Counter()
    with ProcessPoolExecutor(args.clients) as pool:
        clients = [pool.submit(work, args, args.seed + at, deadline) for at in range(args.clients)]
        admin, faults = Session(cluster.dsns()), itertools.cycle(args.faults.split(","))
        while wait(clients, rng.uniform(4, 12)).not_done:
            with suppress(psycopg.OperationalError):
                admin.rows(f"{'PAUSE' if rng.random() < (0.2 if args.adviser else 0.75) else 'RESUME'} DERIVED TABLES")
            if args.faults and time.time() < deadline:
                counts[f"fault: {cluster.inflict(next(faults), rng)}"] += 1
        insist(admin, "RESUME DERIVED TABLES")
    for name, count in sorted(sum((it.result() for it in clients), counts).items()):
        print(f"{count:9} {name}")
    return any(it.result()[kind] for it in clients for kind in FAILURES)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/shardline"))
    parser.add_argument("--dir", type=Path, required=True, help="of a running cluster that holds nothing of value")
    parser.add_argument("--postgres", required=True, help="the DSN of a PostgreSQL 15 with the locale C")
    parser.add_argument("--out", type=Path, default=Path("target/fuzz"), help="for the statements of failed seeds")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--clients", type=int, default=4)
    parser.add_argument("--steps", type=int, default=STEPS, help="rounds of writes and queries for each seed")
    parser.add_argument("--rows", type=int, help="of a table; by default from 4 to 8,000")
    parser.add_argument("--all-modes", type=float, default=0.2, help="the share of queries also run with on and off")
    parser.add_argument("--adviser", action="store_true", help="make none by hand; needs some 100,000 --rows")
    parser.add_argument("--faults", default="", help="such as kill,kill-leader,pause,pause-leader,stop,kill-all,add")
    sys.exit(main(parser.parse_args()))
