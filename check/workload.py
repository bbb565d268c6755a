"""The tables, writes and queries of the check, in SQL that both Shardline and SQLite understand.

Every changing row belongs to one *stream*: a sequence of writes sent by one client, one after another. A stream ends at
its first write of unknown outcome. So a snapshot is a prefix of each stream, and since every query returns the stream
in its first column, each answer can be compared with a single-node database that replays the stream.
"""

CUSTOMERS, PRODUCTS, COUNTRIES, COUNTERS = 2000, 500, 20, 3
WRITES_PER_STREAM = 40  # Keeps the replay of a stream quick.
BULK_ORDERS = 3000  # A load that reaches every shard and lasts long enough for faults to fall inside it.
WIDE_ROWS = 1_000_000  # About 230 MB on each side of a join, which a few nodes of 128 MiB must spill.

TABLES = {
    "orders": ("stream integer, order_id bigint, customer_id integer, amount bigint", "BY (order_id)"),
    "items": ("stream integer, order_id bigint, product_id integer, quantity bigint", "BY (order_id)"),
    "payments": ("stream integer, payment_id bigint, order_id bigint, paid bigint", "BY (payment_id)"),
    "notes": ("stream integer, order_id bigint, weight bigint", "REPLICATED"),
    "customers": ("customer_id integer, country_id integer", "BY (customer_id)"),
    "products": ("product_id integer, price bigint", "BY (product_id)"),
    "countries": ("country_id integer, region integer", "REPLICATED"),
    "counters": ("id integer, n bigint", "BY (id)"),
}
WRITE_FILES = "SET LOCAL shardline.inline = off"

FIRST_ROWS = {
    "customers": [(i, i * 7 % COUNTRIES) for i in range(CUSTOMERS)],
    "products": [(i, 1 + i * 37 % 997) for i in range(PRODUCTS)],
    "countries": [(i, i % 3) for i in range(COUNTRIES)],
    "counters": [(i, 0) for i in range(COUNTERS)],
}

# {streams} is a condition on the column `stream`.
QUERIES = {
    "census": """SELECT stream, 1, count(*), sum(order_id % 9973 * amount) FROM orders WHERE {streams} GROUP BY stream
        UNION ALL SELECT stream, 2, count(*), sum(order_id % 9973 * quantity) FROM items WHERE {streams} GROUP BY stream
        UNION ALL SELECT stream, 3, count(*), sum(order_id % 9973 * paid) FROM payments WHERE {streams} GROUP BY stream
        UNION ALL SELECT stream, 4, count(*), sum(order_id % 9973 * weight) FROM notes WHERE {streams} GROUP BY stream""",
    "colocated": """SELECT stream, count(*), sum(amount * quantity) FROM orders JOIN items USING (stream, order_id)
        WHERE {streams} GROUP BY stream""",
    "five_way": """SELECT stream, region, count(*), sum(amount + quantity * price)
        FROM orders JOIN items USING (stream, order_id) JOIN products USING (product_id)
        JOIN customers USING (customer_id) JOIN countries USING (country_id) WHERE {streams} GROUP BY stream, region""",
    "outer": """SELECT stream, count(*), count(paid), sum(amount), sum(paid), sum(weight)
        FROM orders LEFT JOIN payments USING (stream, order_id) LEFT JOIN notes USING (stream, order_id)
        WHERE {streams} GROUP BY stream""",
    "anti": """SELECT stream, count(*), sum(quantity) FROM items i
        WHERE {streams} AND NOT EXISTS (SELECT 1 FROM payments p WHERE p.order_id = i.order_id) GROUP BY stream""",
    "self": """SELECT stream, count(*), sum(a.amount * b.amount) FROM orders a JOIN orders b USING (stream, customer_id)
        WHERE {streams} GROUP BY stream""",
    "rows": """SELECT stream, order_id, amount, quantity, paid
        FROM orders JOIN items USING (stream, order_id) JOIN payments USING (stream, order_id) WHERE {streams}""",
}

# See ledger.py. Which of its joins is colocated changes with its distribution.
LEDGER_COLUMNS = TABLES["orders"][0]
ALL_QUERIES = QUERIES | {
    "ledger": """SELECT stream, count(*), sum(order_id % 9973 * amount), sum(quantity), sum(country_id)
        FROM ledger LEFT JOIN items USING (stream, order_id) JOIN customers USING (customer_id) WHERE {streams} GROUP BY stream"""
}

WIDE_SETUP = [
    "CREATE TABLE wide (id bigint, next_id bigint, other_id bigint, pad text) DISTRIBUTED BY (id)",
    f"""INSERT INTO wide SELECT g, g * 7919 % {WIDE_ROWS}, g * 104729 % {WIDE_ROWS},
        repeat(CAST(g * 31 % 1000003 AS text), 36)
        FROM (SELECT CAST(i AS bigint) AS g FROM generate_series(0, {WIDE_ROWS - 1}) i) s""",
]
WIDE_QUERY = """SELECT a.id % 4, count(*), sum(CASE WHEN a.pad < b.pad THEN a.id ELSE b.id END)
    FROM wide a JOIN wide b ON a.next_id = b.other_id GROUP BY 1"""


def wide_answer():
    by_other_id = {i * 104729 % WIDE_ROWS: i for i in range(WIDE_ROWS)}
    groups = [[group, 0, 0] for group in range(4)]
    for a in range(WIDE_ROWS):
        b = by_other_id[a * 7919 % WIDE_ROWS]
        groups[a % 4][1] += 1
        groups[a % 4][2] += a if str(a * 31 % 1000003) * 36 < str(b * 31 % 1000003) * 36 else b
    return groups


def query(name, streams=None):
    """A statement that reads the given streams, or all of them."""
    condition = "stream >= 0" if streams is None else f"stream IN ({', '.join(map(str, streams))})"
    return {"query": name, "streams": streams, "sql": ALL_QUERIES[name].format(streams=condition)}


def insert(table, rows):
    return {"sql": f"INSERT INTO {table} VALUES {', '.join(str(tuple(row)) for row in rows)}"}


def copy(table, rows):
    return {"sql": f"COPY {table} FROM STDIN", "table": table, "sent": rows}


def binary_copy(table, rows):
    types = [column.split()[1] for column in TABLES[table][0].split(",")]
    return {**copy(table, rows), "sql": f"COPY {table} FROM STDIN (FORMAT binary)", "types": types}


def aside(sql, **fields):
    """A statement that the replay leaves out."""
    return {"sql": sql, "is_aside": True, **fields}


def cursor(read, is_held=False):
    """The statement that declares it, and those that read it to its end."""
    declare = {**read, "sql": f"DECLARE c CURSOR {'WITH HOLD ' * is_held}FOR {read['sql']}"}
    return declare, [aside(sql) for sql in ("FETCH 1 FROM c", "FETCH 7 FROM c", "FETCH ALL FROM c", "CLOSE c")]


def orders_and_items(rng, stream, step, count):
    ids = range(first := (stream * 100 + step) * 10_000, first + count)
    orders = [(stream, i, rng.randrange(CUSTOMERS), rng.randint(1, 9999)) for i in ids]
    return orders, [(stream, i, rng.randrange(PRODUCTS), rng.randint(1, 9999)) for i in ids]


def with_savepoints(rng, stream, orders, items):
    """Undoes a part of its work, and recovers from an error, under a cursor that must see none of that."""
    declare, fetches = cursor(query("census", [stream]))
    some = lambda: f"stream = {stream} AND order_id % 3 = {rng.randrange(3)}"
    update = lambda: {"sql": f"UPDATE orders SET amount = amount + {rng.randint(1, 9999)} WHERE {some()}"}
    divide = f"INSERT INTO orders SELECT stream, order_id, 0, amount / (order_id - {orders[-1][1]}) FROM orders WHERE stream = {stream}"
    return [
        insert("orders", orders), declare, {"sql": "SAVEPOINT a"}, update(), copy("items", items), {"sql": "SAVEPOINT b"},
        {"sql": f"DELETE FROM items WHERE {some()}"}, query("colocated", [stream]), aside(divide, fails_with="22012"),
        {"sql": f"ROLLBACK TO {rng.choice('ab')}"}, update(), {"sql": "RELEASE a"}, query("census", [stream]), *fetches,
    ]  # fmt: skip


def wide_insert(rng, stream):
    """A stream's only write, with enough orders to reach every shard."""
    first = stream * 100 * 10_000
    return insert("orders", [(stream, first + i, rng.randrange(CUSTOMERS), rng.randint(1, 9999)) for i in range(300)])


def write(rng, stream, step):
    """The kind and the statements of a stream's next write."""
    is_bulk = step == WRITES_PER_STREAM - 1 and rng.random() < 0.3
    first = (stream * 100 + step) * 10_000
    ids = range(first, first + (BULK_ORDERS if is_bulk else rng.randint(1, 8)))
    number = lambda: rng.randint(1, 9999)
    orders = [(stream, i, rng.randrange(CUSTOMERS), number()) for i in ids]
    items = [(stream, i, rng.randrange(PRODUCTS), number()) for i in ids for _ in range(rng.randint(1, 3))]
    some = lambda: f"stream = {stream} AND order_id % 5 = {rng.randrange(5)}"
    pay = f"INSERT INTO payments SELECT stream, order_id * 3 + {step}, order_id, amount + {number()} FROM orders WHERE "
    load = [rng.choice([copy, insert])("orders", orders), copy("items", items), {"sql": f"{pay} order_id = {first}"}]
    if is_bulk:
        return "bulk load", load
    move = {"sql": f"UPDATE payments SET payment_id = payment_id + {number()}, paid = paid + 1 WHERE {some()}"}
    update = {"sql": f"UPDATE orders SET amount = amount + {number()} WHERE {some()}"}
    delete_items = {"sql": f"DELETE FROM items WHERE order_id IN (SELECT order_id FROM orders WHERE {some()})"}
    delete_orders = {"sql": f"DELETE FROM orders WHERE {some()} AND amount % 2 = 0"}
    return rng.choice(
        [("load", load)] * 4
        + [
            ("correction", [update, delete_items, delete_orders, insert("items", items), insert("orders", orders)]),
            ("replicated", [insert("orders", orders), insert("notes", [(stream, first, number())])]),
            ("insert", [insert("orders", orders)]),
            ("insert select", [{"sql": pay + some()}]),
            ("copy", [copy("orders", orders)]),
            ("update", [rng.choice([update, move])]),
            ("delete", [rng.choice([delete_items, delete_orders])]),
        ]
    )
