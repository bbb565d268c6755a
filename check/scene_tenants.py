"""Tenants send batches of upserts to one table while it is rewritten. Readers make the first tenant's shard hot.

The table's size wanders around that up to which scenes.py lets a table be narrow.
"""

import time
from collections.abc import Iterator

import chain
from scene import Breach, Call, Client, Scene, Stage

SETTINGS = "SET search_path = tenants"
ROWS = [2500, 400, 60]  # The most that each tenant has.
UPSERT = f"""INSERT INTO items {chain.INTO} VALUES (%s, %s, %s, %s, %s)
    ON CONFLICT (owner, id) DO UPDATE SET a = items.b, b = excluded.b, note = coalesce(excluded.note, items.note)"""
INSERT = f"INSERT INTO items {chain.INTO} VALUES (%s, %s, %s, %s, %s) ON CONFLICT DO NOTHING"
REWRITES = [
    "SET DISTRIBUTED BY (owner)",
    "SET DISTRIBUTED BY (owner)",
    "SET DISTRIBUTED BY (id)",
    "CLUSTER BY (b)",
    "ALTER a TYPE integer",
    "ALTER a TYPE bigint",
    "ALTER note TYPE text USING note || ''",
    "DROP COLUMN IF EXISTS noise, ADD noise float8 DEFAULT random()",
]
SOURCES = ["items", "items", "(SELECT i.* FROM items i LEFT JOIN numbers ON n = id WHERE n > 0 OR id = 0) j"]


def set_up(stage: Stage) -> None:
    admin = Client(stage, "tenants", SETTINGS)
    admin.ask(f"CREATE SCHEMA tenants; {chain.NUMBERS}; CREATE TABLE items {chain.COLUMNS} DISTRIBUTED BY (owner)")
    for tenant in range(len(ROWS)):
        admin.ask(chain.first_row("items", tenant))


def write(stage: Stage, tenant: int) -> None:
    client = Client(stage, f"tenants{tenant}", SETTINGS)
    rng = client.rng

    def draw() -> list[chain.Statement]:
        if rng.random() < 0.05:
            return [chain.Statement(f"DELETE FROM items WHERE owner = {tenant} AND id > 0")]
        if rng.random() < 0.4:
            return [chain.bulk_change("items", tenant, ROWS[tenant], rng)]
        keys = rng.choices(range(1, ROWS[tenant]), k=rng.choice([2, 30, 200]))
        rows = [(tenant, it, rng.randrange(9973), rng.randrange(9973), rng.choice([None, f"k{it}"])) for it in keys]
        return [chain.Statement(rng.choice([UPSERT, UPSERT, INSERT]), rows)]

    chain.write(client, "items", tenant, draw, pause_s=0.05)


def read(stage: Stage, position: int) -> None:
    client = Client(stage, f"tenants{position}", SETTINGS)
    while stage.goes_on():
        with client.call("dashboard", client.rng.choice([0, 0, 0, *range(len(ROWS))])) as call:
            call.rows = client.ask(chain.DIGEST.format(client.rng.choice(SOURCES), call.number))


def rewrite(stage: Stage, position: int) -> None:
    client = Client(stage, f"tenants{position}", SETTINGS)
    while stage.goes_on():
        with client.call("rewrite"):
            client.ask(f"ALTER TABLE items {client.rng.choice(REWRITES)}")
        time.sleep(client.rng.choice([1, 3, 9]))


def finish(stage: Stage) -> None:
    admin = Client(stage, "tenants", SETTINGS)
    for tenant in range(len(ROWS)):
        admin.insist("dashboard", chain.DIGEST.format("items", tenant), tenant)


def judge(record: list[Call]) -> Iterator[Breach]:
    for tenant in range(len(ROWS)):
        yield from chain.judge_reads(record, "items", tenant, ["dashboard"])


# A rewrite loses to the writers if its last step outlasts their wait, which docs/known-issues.md lists.
ERRORS: dict[str, tuple[str, ...]] = {"items write": ("40001",), "rewrite": ("40001",), "dashboard": ()}
SCENE = Scene(set_up, [*[write] * len(ROWS), read, read, rewrite], judge, ERRORS, finish)
