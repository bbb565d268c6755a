"""Compares joins, groups and windows over large tables with DuckDB's. See crates/fuzzer/README.md."""

import argparse
import itertools
import random
import sys
import time
from collections import Counter
from pathlib import Path

import duckdb
import psycopg
from launched import Launched, Session

# Each has about as many values as its table has rows, or a few times fewer, so no join on them explodes.
KEYS = {
    "dense": "n::integer",
    "runs": "((n - n % 4) / 4)::bigint",
    "mixed": "CASE WHEN n % 17 <> 3 THEN (n * {prime} % {rows} - {offset})::integer END",
    "sparse": "(n * {prime} % {rows}) * {step}",
    "edges": "CASE n WHEN 5 THEN 9223372036854775807 WHEN 9 THEN -9223372036854775807 - 1 ELSE n * 3 % {rows} END",
    "late": "CASE WHEN n > {rows} * 0.9 THEN n * 100003 ELSE n % 50021 END",
}
GROUPS = {
    "few": "(n * {prime} % 7)::smallint",
    "many": "CASE WHEN n % 29 <> 0 THEN (n * {prime} % 1201 - 600)::integer END",
    "word": "CASE WHEN n % 31 <> 0 THEN repeat('w', (n % 3)::integer * 9) || (n * {prime} % 40)::text END",
    "born": "DATE '2024-01-01' + (n * {prime} % 400)::integer",
}
NUMBERS = {
    "price": "CASE WHEN n % 11 <> 0 THEN ((n * {prime} % 200001 - 90000) * 0.01)::numeric(12,2) END",
    "huge": "(n * {prime} % 1000) * 9000000000000000",
}
TEXT = {"label": "CASE WHEN n % 23 <> 0 THEN 'label ' || (n * {prime} % 70001)::text END"}
JOINS = ["JOIN"] * 5 + ["LEFT JOIN"] * 2 + ["RIGHT JOIN", "FULL JOIN"]
TABLES, QUERIES_A_SEED = 4, 150


class Dice(random.Random):
    def table(self, rows: int) -> str:
        columns = ", ".join(f"{sql} AS {name}" for name, sql in (KEYS | GROUPS | NUMBERS | TEXT).items())
        prime, offset, step = self.choice([1, 7919, 104729]), self.choice([0, 500]), self.choice([2, 7, 64, 1 << 33])
        columns = columns.format(prime=prime, rows=rows, offset=offset, step=step)
        return f"SELECT {columns} FROM generate_series(0::bigint, {rows - 1}) AS numbers (n)"

    def key(self) -> str:
        return self.choice([*KEYS, "dense", "dense"])

    def condition(self, alias: str) -> str:
        low = self.randrange(self.choice([100, 20_000]))
        conditions = [
            f"@.few < {self.randrange(7)}",
            f"@.many BETWEEN {-self.randrange(600)} AND {self.randrange(30)}",
            f"@.{self.key()} BETWEEN {low} AND {low + self.choice([0, 50, 5000, 100_000])}",
            f"@.word LIKE '%{self.randrange(10)}'",
            f"(@.price > {self.randrange(1100)} OR @.many IS NULL)",
            f"@.born >= DATE '2024-01-01' + {self.randrange(400)}",
            f"@.{self.key()} IS NOT NULL",
        ]
        return self.choice(conditions).replace("@", alias)

    def source(self) -> str:
        one, two = (f"t{self.randrange(TABLES)}" for _ in range(2))
        rest = ", ".join(GROUPS | NUMBERS | TEXT)
        swapped = ", ".join(
            f"{old} AS {new}" for old, new in zip(self.choices(list(KEYS), k=len(KEYS)), KEYS, strict=True)
        )
        union = f"(SELECT * FROM {one} UNION ALL SELECT {swapped}, {rest} FROM {two} WHERE {self.condition(two)})"
        first = f"(SELECT * FROM {one} ORDER BY many NULLS FIRST, dense LIMIT {self.choice([10, 3000])})"
        return self.choice([one] * 9 + [union, union, first, f"(SELECT {swapped}, {rest} FROM {one})"])

    def match(self, one: str, two: str) -> str:
        key = self.key()
        left, right = self.choice([(key, key), (key, self.key())] * 4 + [("label", "label")])
        second = f" AND {one}.dense = {two}.{self.key()}"
        more = self.choice([""] * 8 + [f" AND {one}.few = {two}.few", f" AND {one}.price <= {two}.price", second])
        return f"{one}.{left} = {two}.{right}{more}"

    def subquery(self, outer: str) -> str:
        inner, key = f"FROM {self.source()} s WHERE {self.condition('s')}", f"{outer}.{self.key()}"
        return self.choice(
            [
                f"EXISTS (SELECT 1 {inner} AND {self.match(outer, 's')})",
                f"NOT EXISTS (SELECT 1 {inner} AND {self.match(outer, 's')})",
                f"{key} IN (SELECT s.{self.key()} {inner})",
                f"{key} NOT IN (SELECT s.{self.key()} {inner})",
                f"({key} IN (SELECT s.{self.key()} {inner}) OR {outer}.few = 1)",
                f"{outer}.price >= (SELECT max(s.price) {inner} AND {key} = s.{self.key()})",
            ]
        )

    def aggregate(self, alias: str, other: str) -> str:
        number, any_column = self.choice([*NUMBERS, "many", "few"]), self.choice([*KEYS, *GROUPS, *NUMBERS, *TEXT])
        calls = ["count(*)", f"sum(@.{number})", "sum(@.price * @.few)", f"sum(@.{number}) FILTER (WHERE @.few > 2)"]
        calls += [f"{name}@.{any_column})" for name in ("min(", "max(", "count(", "count(DISTINCT ")]
        calls += [
            f"sum(@.{number})",
            f"max(coalesce(@.many, 999) - {other}.few)",
            "min(@.word) FILTER (WHERE @.few = 1)",
        ]
        return self.choice(calls).replace("@", alias)

    def query(self) -> str:
        aliases, tables = "abcd"[: self.choice([1, 2, 2, 2, 3, 3, 4])], f"{self.source()} a"
        for at, alias in enumerate(aliases[1:], 1):
            tables += f" {self.choice(JOINS)} {self.source()} {alias} ON {self.match(self.choice(aliases[:at]), alias)}"
        where = [self.choice([self.condition, self.subquery])(self.choice(aliases)) for _ in range(self.randrange(3))]
        g, h = (f"{self.choice(aliases)}.{self.choice(list(it))}" for it in (KEYS | GROUPS | TEXT, GROUPS))
        h, keys = self.choice([("1", g)] * 4 + [(h, f"{g}, {h}")] * 2 + [(h, f"ROLLUP ({h}, {g})")])
        x, y = (self.aggregate(*self.choices(aliases, k=2)) for _ in range(2))
        sql = f"SELECT {g} AS g, {h} AS h, {x} AS x, {y} AS y FROM {tables} WHERE {' AND '.join(['true', *where])}"
        twice = " UNION ALL ".join(f"{sql} AND {self.condition(aliases[-1])} GROUP BY {keys}" for _ in range(2))
        sql += f" GROUP BY {keys}"
        shared = f"WITH w AS ({sql}) SELECT g, h, p.x, q.y FROM w p JOIN w q USING (g, h)"
        sql = self.choice([sql] * 5 + [twice, shared])
        rank = f"{self.choice(['rank', 'dense_rank'])}() OVER (PARTITION BY h ORDER BY x DESC NULLS LAST)"
        order = ", ".join(
            f"{it} {self.choice(['ASC', 'DESC'])} NULLS {self.choice(['FIRST', 'LAST'])}" for it in "xghy"
        )
        ranked = f"SELECT * FROM (SELECT g, h, x, {rank} AS y FROM ({sql}) q) r WHERE y <= {self.choice([1, 5, 10**6])}"
        sql = self.choice([sql, sql, sql, f"{sql} ORDER BY {order} LIMIT {self.choice([1, 20, 2000])}", ranked])
        digest = "md5(concat(g, '|', h, '|', x, '|', y))"
        return f"SELECT left(d, 2), count(*), max(d) FROM (SELECT {digest} AS d FROM ({sql}) z) digests GROUP BY 1"


def trial(args: argparse.Namespace, seed: int, deadline: float) -> Counter[str]:
    dice, theirs = Dice(seed), duckdb.connect(config={"threads": 2, "memory_limit": "1GB", "temp_directory": ""})
    setup = f"SET search_path = large_{seed}; SET statement_timeout = '120s'"
    ours, counts = Session(Launched(Path(), args.dir).dsns(), setup), Counter(seeds=1)
    ours.rows(f"CREATE SCHEMA large_{seed}")
    for at, share in enumerate([1, 2, 9, 150]):
        create = f"CREATE TABLE t{at} AS {dice.table(args.rows // share)}"
        layouts = [f"BY ({dice.key()})"] * 4 + ["RANDOMLY"] + ["REPLICATED"] * 2 * (share > 2)
        ours.rows(f"{create} DISTRIBUTED {dice.choice(layouts)}")
        theirs.execute(create)
        if dice.random() < 0.4:
            change = f"DELETE FROM t{at} WHERE many = 7; UPDATE t{at} SET word = 'new', mixed = -9999 WHERE dense < 9"
            ours.rows(change)
            theirs.execute(change)
    for _ in itertools.takewhile(lambda _: time.time() < deadline, range(QUERIES_A_SEED)):
        sql = dice.query()
        settings = f"""SET shardline.join_strategy = {dice.choice(["auto"] * 6 + ["shuffle", "broadcast"])};
            SET shardline.size_scale = {dice.choice([1, 1, 1000])};
            SET shardline.estimate_scale = {dice.choice([1, 1, 1, 0.001, 1000])}"""
        try:
            expected = Counter(tuple(map(str, row)) for row in theirs.execute(sql).fetchall())
            ours.rows(settings)
            outcome = (
                "right" if Counter(tuple(map(str, row)) for row in ours.rows(sql)) == expected else "FAILED: wrong"
            )
        except duckdb.Error:
            outcome = "refused by DuckDB"
        except psycopg.Error as error:
            outcome = "refused" if error.sqlstate == "0A000" else f"FAILED: {error.sqlstate} {error}"
        counts[outcome] += 1
        if outcome.startswith("FAILED"):
            print(f"-- {outcome}\n{setup}; {settings};\n{sql};", flush=True)
    if not any(it.startswith("FAILED") for it in counts):
        ours.rows(f"DROP SCHEMA large_{seed} CASCADE")
    return counts


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, required=True, help="of a running cluster")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--rows", type=int, default=400_000, help="of the largest table")
    arguments = parser.parse_args()
    end = time.time() + arguments.seconds
    seeds = itertools.takewhile(lambda _: time.time() < end, itertools.count(arguments.seed))
    total = sum((trial(arguments, seed, end) for seed in seeds), Counter[str]())
    for name, count in sorted(total.items()):
        print(f"{count:9} {name}")
    sys.exit(any(it.startswith("FAILED") for it in total))
