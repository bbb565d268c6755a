"""Random tables, writes, definitions of derived tables, and queries that match those or narrowly miss them."""

import copy
import random
from dataclasses import dataclass

COLUMNS = """id integer NOT NULL, spare integer, k integer, j bigint, g smallint, s varchar(9), d date, b boolean,
    v integer, n numeric(9, 2), u numeric, w integer NOT NULL, at timestamptz, c char(3)"""
NAMES = "id, k, j, g, s, d, b, v, n, u, w, at, c"
TABLES = ["t0", "t1", "t2"]
# In all templates, @ is an alias or an operand.
KEYS = {
    "int": ["@.k", "@.k", "@.j", "@.g", "@.g", "@.w", "(@.v % 3)", "coalesce(@.g, 0)", "(@.k + 1)"],
    "text": ["@.s", "upper(@.s)", "@.c", "coalesce(@.s, 'a')"],
    "date": ["@.d", "@.at::date", "date_trunc('month', @.d)::date"],
    "bool": ["@.b", "(@.v > 0)", "(@.id IS NULL)"],
}
COARSER = {
    "int": ["@", "@", "@", "(@ % 2)", "coalesce(@, 1)", "(@ IS NULL)", "nullif(@, 2)", "(12 / nullif(@, 0))"],
    "text": ["@", "@", "length(@)", "(@ || 'x')"],
    "date": ["@", "extract(month FROM @)", "(@ + 1)"],
    "bool": ["@", "(NOT @)", "(@ IS TRUE)"],
}
TESTS = {
    "int": ["@ = 2", "@ > 1", "@ < 4", "@ <> 3", "@ IN (0, 1, 5)", "@ BETWEEN 1 AND 9", "@ IS DISTINCT FROM 1"],
    "text": ["@ = 'a'", "@ >= 'b'", "@ LIKE 'a%'", "@ <> ''"],
    "date": ["@ >= DATE '2026-01-20'", "@ < DATE '2026-02-02'"],
    "bool": ["@", "NOT @", "@ IS NOT TRUE"],
}
ARGUMENTS = ["@.v", "@.v", "@.n", "@.w", "@.j", "@.n * @.g", "@.v + #.w", "coalesce(@.v, 7)", "@.u"]
ARGUMENTS += ["CASE WHEN @.b THEN #.n END", "@.w - #.w"]
LINKS = ["@.k = #.k"] * 4 + ["@.k = #.j", "@.j = #.j", "@.id = #.k", "@.k = #.id", "@.k + 1 = #.k"]
LINKS += ["@.k = #.k AND @.g = #.g", "@.k = #.k AND @.v < #.v", "@.k = #.k AND @.s IS NOT DISTINCT FROM #.s"]
KINDS = ["JOIN"] * 4 + ["LEFT JOIN"] * 3 + ["EXISTS", "NOT EXISTS", "IN"]
Key = tuple[str, str]  # Its expression and its type.


@dataclass
class Side:
    alias: str
    table: str
    kind: str
    on: list[str]
    parent: str
    second: str | None = None  # Another table within the same side.


@dataclass
class Shape:
    sides: list[Side]
    conditions: list[str]
    keys: list[Key]
    measures: list[tuple[str, str]]
    is_copy: bool

    def body(self, joins: str = "", more: tuple[str, ...] = ()) -> str:
        text, conditions = f"{self.sides[0].table} a", [*self.conditions, *more]
        for side in self.sides[1:]:
            alias, on = side.alias, " AND ".join(side.on)
            source = f"{side.table} {alias}"
            if side.second:
                source = f"({source} JOIN {side.second} {alias}2 ON {alias}2.id = {alias}.j)"
            if side.kind.endswith("JOIN"):
                text += f" {side.kind} {source} ON {on}"
            elif side.kind.endswith("EXISTS"):
                conditions.append(f"{side.kind} (SELECT FROM {source} WHERE {on})")
            else:
                rest = " AND ".join(side.on[1:]) or "true"
                conditions.append(f"{side.parent}.k {side.kind} (SELECT {alias}.k FROM {source} WHERE {rest})")
        return f"FROM {text}{joins}" + (f" WHERE {' AND '.join(conditions)}" if conditions else "")


class Dice(random.Random):
    rows, last_id = 100, 0

    def chance(self, share: float) -> bool:
        return self.random() < share

    def key(self, aliases: list[str]) -> Key:
        kind = self.choice(["int", "int", *KEYS])
        return self.choice(KEYS[kind]).replace("@", self.choice(aliases)), kind

    def test(self, key: Key) -> str:
        return "(" + self.choice([*TESTS[key[1]], "@ IS NULL", "@ IS NOT NULL"]).replace("@", key[0]) + ")"

    def distribution(self) -> str:
        return "DISTRIBUTED " + self.choice(["BY (id)", "BY (k)", "BY (k)", "BY (j, g)", "RANDOMLY", "REPLICATED"])

    def source(self, count: int, first: int | None = None) -> str:
        """Rows with new ids, unless the first is given."""
        if first is None:
            first, self.last_id = self.last_id, self.last_id + count

        def number(below: int) -> str:
            return f"((x::bigint * x * {self.randrange(1, 999)} + x * {self.randrange(999)}) % 1000003 % {below})::int"

        keys = max(6, self.rows // 2)
        values = [number(keys), number(keys), number(6), f"(ARRAY['a', 'A', 'b', '', 'ab', 'a '])[1 + {number(6)}]"]
        values += [f"DATE '2026-01-01' + 9 * {number(8)}", f"{number(2)} = 0", f"{number(21)} - 10"]
        values += [f"({number(2000)} - 1000) * 0.01", f"(ARRAY[1.0, 2, -1.000, 0.25])[1 + {number(4)}]"]
        values = [f"CASE WHEN {number(self.choice([2, 7, 7, 50]))} > 0 THEN {it} END" for it in values]
        values += [number(4), f"TIMESTAMPTZ '2026-01-19 00:00Z' + {number(60)} * INTERVAL '1 hour'"]
        values += [f"(ARRAY['a', 'b ', ''])[1 + {number(4)}]"]
        return f"SELECT x, {', '.join(values)} FROM generate_series({first}, {first + count - 1}) x"

    def write(self) -> str:
        table, first = self.choice(TABLES), self.randrange(self.last_id + 1)
        count = self.choice([1, 1, 3, 10, self.rows // 8 + 1])
        ranged = f"id BETWEEN {first} AND {first + count}"
        some = self.choice([ranged, ranged, f"id = {first}", f"k = {self.randrange(6)}", f"id % 11 = {first % 11}"])
        if self.chance(0.15):
            some = self.choice([self.test(self.key([table])), f"id > {self.last_id - count}"])
        change = self.choice(
            ["v = -v", "v = NULL", "k = k + 1", "k = NULL", "k = j, j = k", "g = (g + 1) % 6", "n = n + 1", "v = v"]
            + ["s = 'b', b = NOT b", "u = 3", "d = d + 9", "w = 3 - w", "v = 3, n = NULL"]
        )
        merge = f"""MERGE INTO {table} t USING ({self.source(count, first)}) z ({NAMES}) ON t.id = z.id
            WHEN MATCHED AND z.b THEN DELETE WHEN MATCHED THEN UPDATE SET v = z.v, k = z.k
            WHEN NOT MATCHED THEN INSERT ({NAMES}) VALUES (z.{NAMES.replace(", ", ", z.")})"""
        if self.chance(0.3):
            return f"INSERT INTO {table} ({NAMES}) {self.source(count)}"
        if self.chance(0.05):  # A write that can read a derived table.
            counted = f"SELECT {first}, k, count(*) % 9, 0 FROM {self.choice(TABLES)} WHERE k < 5 GROUP BY k"
            return f"INSERT INTO {table} (id, k, v, w) {counted}"
        doubling = f"INSERT INTO {table} ({NAMES}) SELECT {NAMES} FROM {self.choice(TABLES)} WHERE {ranged}"
        doubling += " AND w IS NOT NULL"
        partner = f"{self.choice(TABLES)} o WHERE o.id = {first} AND {table}.{self.choice(['k', 'id'])} = o.j"
        joined = self.choice([f"UPDATE {table} SET v = 4 FROM {partner}", f"DELETE FROM {table} USING {partner}"])
        update, delete = f"UPDATE {table} SET {change} WHERE {some}", f"DELETE FROM {table} WHERE {some}"
        return self.choice([update, update, update, delete, delete, merge, doubling, joined])

    def alteration(self) -> str:
        table, other = self.sample(TABLES, 2)
        forms = ["DROP COLUMN IF EXISTS spare", "ADD COLUMN IF NOT EXISTS spare integer", "ALTER s TYPE text"]
        forms += ["ALTER v TYPE bigint", "ALTER n TYPE numeric(12, 1)", "ALTER v TYPE integer USING v + 1"]
        forms += [f"ALTER w DROP NOT NULL; UPDATE {table} SET w = NULL WHERE id % 9 = 0", "DROP v, ADD v integer"]
        forms += forms[-2:-1] * 2
        swap = f"ALTER TABLE {table} RENAME"
        return self.choice(
            [f"ALTER TABLE {table} {it}" for it in forms]
            + [f"UPDATE {table} SET w = 1 WHERE w IS NULL; ALTER TABLE {table} ALTER w SET NOT NULL"] * 3
            + [f"TRUNCATE {table}; INSERT INTO {table} ({NAMES}) {self.source(self.rows, 0)}"]
            + [f"{swap} k TO z; {swap} j TO k; {swap} z TO j"]
            + [f"{swap} TO z; ALTER TABLE {other} RENAME TO {table}; ALTER TABLE z RENAME TO {other}"]
        )

    def shape(self) -> Shape:
        sides, seen, is_copy = [Side("a", self.choice(TABLES), "JOIN", [], "")], ["a"], self.chance(0.3)
        for alias in "" if is_copy else "efh"[: self.choice([0, 1, 1, 1, 2, 2, 3])]:
            parent, kind = self.choice(seen), self.choice(KINDS)
            on = [self.choice(LINKS).replace("@", alias).replace("#", parent)]
            if self.chance(0.3):
                on.append(self.test(self.key([alias] if kind == "IN" else [alias, alias, parent])))
            second = self.choice(TABLES) if self.chance(0.12) else None
            sides.append(Side(alias, self.choice(TABLES), kind, on, parent, second))
            seen += [alias] * kind.endswith("JOIN")
        conditions = [self.test(self.key(seen)) for _ in range(self.choice([0, 0, 1]))]
        keys = [self.key(seen) for _ in range(self.choice([0, 1, 2, 2, 3, 4]))]
        if is_copy:
            keys = [("a.k", "int"), *self.sample([("a.s", "text"), ("a.d", "date"), ("a.b", "bool")], 2)]
            keys += [(f"a.{it}", "int") for it in self.sample(["id", "j", "g", "v", "w"], self.randint(1, 5))]
        arguments = self.sample(ARGUMENTS, 0 if is_copy else self.randint(0, 3))
        arguments = [it.replace("@", self.choice(seen)).replace("#", self.choice(seen)) for it in arguments]
        # Which of 1.0 and 1.00 is the least is not defined.
        functions = ["sum"] * 7 + ["count", "min", "max"]
        measures = [("sum" if ".u" in it else self.choice(functions), it) for it in arguments]
        return Shape(sides, conditions, list(dict.fromkeys(keys)), measures, is_copy)

    def definition(self, shape: Shape) -> str:
        keys = [it for it, _ in shape.keys]
        columns, groups = [f"{it} AS c{at}" for at, it in enumerate(keys)], ""
        if not shape.is_copy:
            columns += ["count(*)", *(f"{call}({it}) AS m{at}" for at, (call, it) in enumerate(shape.measures))]
            groups = f" GROUP BY {', '.join(keys)}" if keys else ""
        layouts = ["", " DISTRIBUTED REPLICATED"]
        if keys:
            layouts += [f" DISTRIBUTED BY (c{self.randrange(len(keys))}){it}" for it in ("", " CLUSTER BY (c0)")]
        return f"SELECT {', '.join(columns)} {shape.body()}{groups}{self.choice(layouts)}"

    def near_miss(self, shape: Shape) -> Shape:
        shape = copy.deepcopy(shape)
        side = self.choice(shape.sides[1:] or shape.sides)
        match self.randrange(8):
            case 0:
                joins, tests = ["JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"], ["EXISTS", "NOT EXISTS", "NOT IN"]
                side.kind = self.choice(joins if side.kind.endswith("JOIN") else tests)
            case 1 if side.on:
                side.on += shape.conditions if all("a." in it for it in shape.conditions) else []
                shape.conditions = []
            case 2 if side.kind.endswith("JOIN") and len(side.on) > 1:
                shape.conditions.append(side.on.pop())
            case 3 if side.on:
                side.on.append(self.test((f"{side.alias}.k", "int")))
            case 4 if side.on:
                test = self.test(("@.k", "int"))
                side.on.append(test.replace("@", side.alias))
                shape.conditions.append(test.replace("@", side.parent))
            case 5:
                side.table = self.choice(TABLES)
            case 6 if side.on:
                side.on[0] = self.choice(LINKS).replace("#", side.alias).replace("@", side.parent)
            case _:
                shape.conditions = [self.test(self.key(["a"]))] * self.randrange(2)
        return shape

    def aggregate(self, shape: Shape, keys: list[Key]) -> str:
        calls = ["count(*)", "sum(2)"]
        for function, argument in shape.measures:
            functions = ["sum", "sum", "avg", "count"] if function == "sum" else [function] * 2
            calls += [f"{it}({argument})" for it in functions]
            if keys:
                otherwise = self.choice(["", " ELSE 0", " ELSE 1"]) if function == "sum" else ""
                calls.append(f"{function}(CASE WHEN {self.test(self.choice(keys))} THEN {argument}{otherwise} END)")
        for key, kind in self.sample(keys, min(1, len(keys))):
            own = {"int": ["sum(@)", "avg(@)", "max(@)", "sum(DISTINCT @)"], "bool": ["bool_and(@)", "bool_or(@)"]}
            calls += [it.replace("@", key) for it in ["count(@)", "count(DISTINCT @)", *own.get(kind, ["min(@)"])]]
        only = f" FILTER (WHERE {self.test(self.choice(keys))})" if keys and self.chance(0.15) else ""
        return self.choice(calls) + only

    def limit(self, outputs: list[str]) -> str:
        order = ", ".join(f"{at + 1}{self.choice(['', ' DESC'])}" for at in range(len(outputs)))
        return f" ORDER BY {order} LIMIT {self.choice([1, 5, 50])}" if self.chance(0.15) else ""

    def query(self, shape: Shape) -> str:
        if self.chance(0.01):
            return f"SELECT {NAMES} FROM {self.choice(TABLES)} WHERE id % {self.rows // 2000 + 1} = 0"
        shape = self.near_miss(shape) if self.chance(0.2) else shape
        keys, joins, more = list(shape.keys), "", []
        numbers = [it for it, kind in keys if kind == "int"]
        if numbers and self.chance(0.3):
            key, table, column = self.choice(numbers), self.choice(TABLES), self.choice(["k", "id", "j"])
            kind = self.choice([*KINDS, "NOT IN", "RIGHT JOIN"])
            if kind.endswith("JOIN"):
                joins = f" {kind} {table} o ON o.{column} = {key}"
                keys += [self.key(["o"]), self.key(["o"])]
            elif kind.endswith("EXISTS"):
                more.append(f"{kind} (SELECT FROM {table} o WHERE o.{column} = {key} AND o.b)")
            else:
                more.append(f"{key} {kind} (SELECT o.{column} FROM {table} o WHERE o.v > 7)")
        if len(numbers) > 1 and self.chance(0.08):
            more.append(self.choice([" = ", " = ", " < "]).join(self.sample(numbers, 2)))
        for _ in range(self.choice([0, 0, 1, 1, 2]) if keys else 0):
            more.append("(" + " OR ".join(self.test(self.choice(keys)) for _ in range(self.randint(1, 2))) + ")")
        chosen = self.sample(keys, self.randint(0, min(3, len(keys))))
        groups = list(dict.fromkeys(self.choice(COARSER[kind]).replace("@", it) for it, kind in chosen))
        listed, body = ", ".join(groups), shape.body(joins, tuple(more))
        if groups and self.chance(0.5 if shape.is_copy and self.rows < 10_000 else 0.06):
            return f"SELECT {'' if shape.is_copy else 'DISTINCT '}{listed} {body}{self.limit(groups)}"
        outputs = groups + [self.aggregate(shape, keys) for _ in range(self.randint(1, 3))]
        sql = f"SELECT {', '.join(f'{it} AS c{at}' for at, it in enumerate(outputs))} {body}"
        if groups:
            sql += " GROUP BY " + self.choice([listed] * 8 + [f"ROLLUP ({listed})", f"CUBE ({listed})"])
        if self.chance(0.1):
            sql += f" HAVING count(*) {self.choice(['> 1', '< 3', '= 0'])}"
        # PostgreSQL 15 does not sort by a key that WHERE makes constant, although a grouping set makes it NULL.
        if "ROLLUP" not in sql and "CUBE" not in sql:
            sql += self.limit(outputs)
        wrappers = ["WITH q AS (@) SELECT * FROM q UNION ALL SELECT * FROM q", "SELECT count(*), count(c0) FROM (@) q"]
        wrappers += ["SELECT *, count(*) OVER () FROM (@) q WHERE c0 IS NOT NULL"]
        return self.choice(wrappers).replace("@", sql) if self.chance(0.12) else sql
