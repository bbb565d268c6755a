"""Small transactions and lookups, beside changes of definitions. SQLite predicts every answer and every count.

The clients share their tables, but each has a tenant's rows to itself.
"""

import itertools
import random
import sqlite3
import time

from scene import IN_DOUBT, Client, Rows, Scene, Stage, plain

SETTINGS = "SET search_path = shop"
TENANTS, CUSTOMERS, PRODUCTS, FIRST_ORDERS, SPAN = 3, 400, 50, 4000, 1_000_000
TABLES = [
    "CREATE TABLE customers (customer integer PRIMARY KEY, points integer)",
    "CREATE TABLE orders (id integer PRIMARY KEY, customer integer, tenant integer, total integer, note text)",
    "CREATE TABLE lines (id integer, product integer, amount integer)",
    "CREATE TABLE products (product integer, name text)",
    "CREATE TABLE done (step integer PRIMARY KEY)",
]
ROLLUP = "CREATE DERIVED TABLE shop_totals AS SELECT tenant, customer, sum(total) FROM orders GROUP BY 1, 2"
CHANGES = [
    "ANALYZE orders",
    "ANALYZE lines",
    "ALTER TABLE lines DROP IF EXISTS spare, ADD spare text",
    "ALTER TABLE lines SET DISTRIBUTED BY (product)",
    "ALTER TABLE lines SET DISTRIBUTED BY (id)",
    "ALTER TABLE products SET DISTRIBUTED REPLICATED",
    "ALTER TABLE products SET DISTRIBUTED BY (name)",
    "ALTER TABLE orders CLUSTER BY (customer)",
    f"DROP DERIVED TABLE IF EXISTS shop_totals; {ROLLUP}",
    "CREATE TABLE fresh AS SELECT * FROM products; DROP TABLE products; ALTER TABLE fresh RENAME TO products",
]
Statement = tuple[str, tuple[int | str, ...]]


def first_rows(tenant: int) -> list[str]:
    base = tenant * SPAN
    return [
        f"INSERT INTO customers SELECT {base} + n, 0 FROM numbers WHERE n < {CUSTOMERS}",
        f"INSERT INTO orders SELECT {base} + n, {base} + n % {CUSTOMERS}, {tenant}, n % 97, 'old' FROM numbers",
        f"INSERT INTO lines SELECT {base} + n / 2, n % {PRODUCTS + 3}, n % 7 FROM numbers",
    ]


ALL_PRODUCTS = f"INSERT INTO products SELECT n, 'product ' || n FROM numbers WHERE n < {PRODUCTS}"


def set_up(stage: Stage) -> None:
    admin = Client(stage, "shop", SETTINGS)
    numbers = f"CREATE TABLE numbers AS SELECT n FROM generate_series(0, {FIRST_ORDERS - 1}) n"
    rows = [sql for tenant in range(TENANTS) for sql in first_rows(tenant)]
    admin.ask("; ".join(["CREATE SCHEMA shop", "SET shardline.inline = off", numbers, *TABLES, *rows, ALL_PRODUCTS]))
    admin.ask(ROLLUP)


def draw(rng: random.Random, tenant: int, newest: int, writes: bool) -> Statement:
    base, amount = tenant * SPAN, rng.randrange(100)
    order = base + rng.choice([newest, newest - rng.randrange(30), rng.randrange(10), rng.randrange(newest)])
    customer = base + rng.randrange(rng.choice([5, CUSTOMERS + 5]))
    upsert = "INSERT INTO orders VALUES (%s, %s, %s, %s, %s) ON CONFLICT (id) DO UPDATE SET total = orders.total + 1"
    add_lines = "INSERT INTO lines (id, product, amount)"
    changes: list[Statement] = [
        *[(upsert, (order, customer, tenant, amount, f"note {newest}"))] * 3,
        (f"{add_lines} VALUES (%s, %s, 1), (%s, NULL, 2)", (order, amount % PRODUCTS, order)),
        (f"{add_lines} SELECT %s, product, 3 FROM products WHERE product < %s", (order, amount // 8)),
        ("UPDATE customers SET points = points + %s WHERE customer = %s", (amount, customer)),
        ("UPDATE orders SET customer = %s WHERE id = %s", (customer, order)),
        ("UPDATE orders SET total = total + %s WHERE customer = %s", (amount, customer)),
        ("UPDATE lines SET amount = amount + 1 WHERE id IN (SELECT id FROM orders WHERE customer = %s)", (customer,)),
        ("UPDATE lines SET id = id + 1 WHERE id = %s", (order,)),
        ("DELETE FROM lines WHERE id = %s AND amount < %s", (order, amount)),
        ("DELETE FROM orders WHERE id = %s", (order,)),
    ]
    queries: list[Statement] = [
        ("SELECT customer, total, note FROM orders WHERE id = %s", (order,)),
        ("SELECT points FROM customers WHERE customer IN (%s, %s)", (customer, base + amount)),
        ("SELECT amount, name FROM lines LEFT JOIN products USING (product) WHERE id = %s", (order,)),
        ("SELECT count(*), sum(total) FROM orders WHERE customer = %s", (customer,)),
        ("SELECT id FROM orders WHERE id BETWEEN %s AND %s AND total > %s", (order, order + 20, amount)),
        (
            "SELECT name, sum(amount) FROM orders JOIN lines USING (id) JOIN products USING (product)"
            " WHERE customer = %s GROUP BY name",
            (customer,),
        ),
        (
            "SELECT id, note, points FROM orders o LEFT JOIN customers c ON c.customer = o.customer"
            " WHERE o.customer = %s ORDER BY id DESC LIMIT %s",
            (customer, amount // 10),
        ),
        (
            "SELECT id FROM orders o WHERE customer = %s AND NOT EXISTS (SELECT 1 FROM lines l WHERE l.id = o.id)",
            (customer,),
        ),
        ("SELECT count(*), sum(total) FROM orders WHERE tenant = %s", (tenant,)),
    ]
    return rng.choice(changes if writes else queries)


def answer(client: Client, statement: Statement) -> Rows:
    sql, values = statement
    rows = client.ask(sql, *values) if client.rng.random() < 0.6 else client.ask(sql % tuple(map(repr, values)))
    return sorted(rows, key=repr)


def predict(model: sqlite3.Connection, statement: Statement) -> Rows:
    cursor = model.execute(statement[0].replace("%s", "?"), statement[1])
    return sorted(plain(cursor.fetchall()), key=repr) if cursor.description else [[cursor.rowcount]]


def trade(stage: Stage, tenant: int) -> None:
    client = Client(stage, f"shop{tenant}", f"{SETTINGS}; SET shardline.reuse = {'on' if tenant else 'always'}")
    model, rng = sqlite3.connect(":memory:", isolation_level=None), client.rng
    model.execute("CREATE TABLE numbers (n integer)")
    model.executemany("INSERT INTO numbers VALUES (?)", [(n,) for n in range(FIRST_ORDERS)])
    model.executescript(";".join([*TABLES, *first_rows(tenant), ALL_PRODUCTS, "CREATE INDEX of_lines ON lines (id)"]))
    for newest in itertools.takewhile(lambda _: stage.goes_on(), itertools.count(FIRST_ORDERS)):
        mark, is_committing = f"INSERT INTO done VALUES ({tenant * SPAN + newest})", False
        script: list[Statement | str] = [draw(rng, tenant, newest, rng.random() < 0.7) for _ in range(5)]
        if rng.random() < 0.2:
            script[1:3] = ["SAVEPOINT s", *script[1:3], "ROLLBACK TO s"]
        model.execute("BEGIN")
        with client.call("trade") as call:
            call.expected = []
            client.ask(f"BEGIN; {mark}")
            for step in script:
                if isinstance(step, str):
                    client.ask(step)
                    model.execute(step)
                else:
                    call.rows.append(answer(client, step))
                    call.expected.append(predict(model, step))
            is_committing = rng.random() < 0.9
            client.ask("COMMIT" if is_committing else "ROLLBACK")
        is_saved = is_committing and call.state == "ok"
        if is_committing and call.state in IN_DOUBT:
            # Only one of the two marks can commit, so this settles the doubt for good.
            fence = f"{mark}; INSERT INTO done VALUES (-{tenant * SPAN + newest})"
            client.insist("settle", fence, if_done="23505")
            fences = f"SELECT count(*) FROM done WHERE step = -{tenant * SPAN + newest}"
            is_saved = client.insist("settle", fences).rows == [[0]]
        model.execute("COMMIT" if is_saved else "ROLLBACK")
        for _ in range(3):
            with client.call("look up") as call:
                query = draw(rng, tenant, newest, False)
                call.rows, call.expected = answer(client, query), predict(model, query)
    for table, columns in ("orders", "id, customer, total, note"), ("lines", "id, product, amount"):
        sql = f"SELECT {columns} FROM {table} WHERE id / {SPAN} = {tenant}"
        client.leave()
        with client.call("all rows") as call:
            call.rows, call.expected = answer(client, (sql, ())), predict(model, (sql, ()))


def redefine(stage: Stage, _: int) -> None:
    admin = Client(stage, "shop", SETTINGS)
    while stage.goes_on():
        admin.leave()
        with admin.call("redefine"):
            admin.ask(admin.rng.choice(CHANGES))
        time.sleep(admin.rng.uniform(0, 6))


SCENE = Scene(
    set_up,
    [*[trade] * TENANTS, redefine],
    lambda _: [],
    {"trade": ("40001",), "look up": (), "all rows": (), "redefine": ("40001",)},
)
