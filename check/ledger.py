"""The ledger: a table that is renamed, moved, widened and redistributed while streams write to it.

Each change adds one to the number in `shape`, in the same transaction. So that number tells any other transaction what the
table must be called and look like in its snapshot. SQLite replays the writes under the table's first names.
"""

from collections import namedtuple

import workload

Shape = namedtuple("Shape", "schema name amount added distribution")
CHANGES = ["rename", "redistribute", "rename column", "move", "add column", "redistribute"]
DISTRIBUTIONS = ["BY (order_id)", "BY (customer_id)", "REPLICATED", "BY (customer_id, order_id)"]
COUNTER = workload.COUNTERS  # `shape` is judged as one more counter.

SETUP = [
    "CREATE SCHEMA books_0",
    "CREATE TABLE books_0.ledger_0 (stream integer, order_id bigint, customer_id integer, amount_0 bigint) DISTRIBUTED BY (order_id)",
    "CREATE VIEW ledger AS SELECT stream, order_id, customer_id, amount_0 AS amount FROM books_0.ledger_0",
    "CREATE TABLE shape (n bigint)",
    "INSERT INTO shape VALUES (0)",
]
COLUMNS = """SELECT table_schema, table_name, column_name FROM information_schema.columns
    WHERE table_name LIKE 'ledger_%' ORDER BY ordinal_position"""
DISTRIBUTION = "SELECT distribution FROM shardline.tables WHERE name LIKE 'ledger_%'"


def shape(n):
    done = lambda change: sum(CHANGES[i % len(CHANGES)] == change for i in range(n))
    added = [f"extra_{i}" for i in range(done("add column"))]
    distribution = DISTRIBUTIONS[done("redistribute") % len(DISTRIBUTIONS)]
    return Shape(f"books_{done('move')}", f"ledger_{done('rename')}", f"amount_{done('rename column')}", added, distribution)


def described(n):
    """What COLUMNS and DISTRIBUTION must answer."""
    s = shape(n)
    columns = [[s.schema, s.name, column] for column in ["stream", "order_id", "customer_id", s.amount, *s.added]]
    return {COLUMNS: columns, DISTRIBUTION: [[s.distribution]]}


def change(n):
    old, new = shape(n), shape(n + 1)
    alter = f"ALTER TABLE {old.schema}.{old.name}"
    return {
        "rename": f"ALTER VIEW ledger RENAME TO hidden; {alter} RENAME TO {new.name}; ALTER VIEW hidden RENAME TO ledger",
        "redistribute": f"{alter} SET DISTRIBUTED {new.distribution}",
        "rename column": f"{alter} RENAME {old.amount} TO {new.amount}",
        "move": f"CREATE SCHEMA {new.schema}; {alter} SET SCHEMA {new.schema}; DROP SCHEMA {old.schema}",
        "add column": f"{alter} ADD extra_{len(old.added)} text",
    }[CHANGES[n % len(CHANGES)]]


def read_shape():
    """Comes right after BEGIN."""
    return {"sql": "SELECT n FROM shape", "is_aside": True}


def number_read(statements):
    return statements[1]["rows"][0][0]


def by_todays_names(sql):
    def text(statements):
        s = shape(number_read(statements))
        return sql.replace("ledger", f"{s.schema}.{s.name}").replace("amount", s.amount)

    return {"sql": text, "replay": sql}


def alter():
    return [read_shape(), {"sql": lambda statements: change(number_read(statements))}, {"sql": "UPDATE shape SET n = n + 1"}]


def read(streams):
    """By the view, which must follow the table, and by the table's own name."""
    query = workload.query("ledger", streams)
    return [read_shape(), query, {**query, **by_todays_names(query["sql"])}]


def write(rng, stream, step):
    first = (stream * 100 + step) * 10_000
    rows = [(stream, first + i, rng.randrange(workload.CUSTOMERS), rng.randint(1, 9999)) for i in range(rng.randint(1, 30))]
    some = f"stream = {stream} AND order_id % 5 = {rng.randrange(5)}"
    insert = workload.insert("ledger (stream, order_id, customer_id, amount)", rows)["sql"]
    update = f"UPDATE ledger SET amount = amount + 1, customer_id = (customer_id + 1) % {workload.CUSTOMERS} WHERE {some}"
    sql = rng.choice([insert, insert, update, f"DELETE FROM ledger WHERE {some}"])
    return [read_shape(), by_todays_names(sql), workload.insert("items", [(stream, first, 1, rng.randint(1, 9999))])]
