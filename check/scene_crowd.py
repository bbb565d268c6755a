"""More heavy queries than there is spill space for, some of them in a resource group. DuckDB has their answers."""

import itertools
import time
from collections.abc import Iterator

import duckdb
from scene import Breach, Call, Client, Rows, Scene, Stage, plain

SETTINGS = "SET search_path = crowd; SET shardline.reuse = off; SET shardline.query_memory = '2MB'"
USERS = ["limited0", "limited1", "free0", "free0", "free1"]
TABLE = """CREATE TABLE wide AS SELECT n, n * 7 % 50021 AS m, n % 13 AS g, md5((n % 90001)::text) AS s
    FROM generate_series(1, 120000) AS numbers (n)"""
LONG = "md5(s || n) || md5(n || s) || md5(s || m) || md5(m || s)"  # The planner cannot know how much room this takes.
QUERIES = [
    f"SELECT count(*), min(t), max(t) FROM (SELECT DISTINCT {LONG} AS t FROM wide) d",
    f"SELECT a.g, count(*), sum(b.n), max(b.t) FROM wide a JOIN (SELECT n, m, max({LONG}) AS t FROM wide GROUP BY 1, 2)"
    " b ON a.n = b.m GROUP BY 1 ORDER BY 1",
    "SELECT count(*), sum(a.n + b.m + k), max(md5(b.s || k)) FROM wide a JOIN wide b ON a.s = b.s,"
    " generate_series(1, 5) AS numbers (k)",
    "SELECT count(*), count(a.n), count(b.n) FROM wide a FULL JOIN (SELECT * FROM wide WHERE g < 9) b ON a.m = b.n",
    "SELECT g, sum(r * (n % 5)) FROM (SELECT g, n, rank() OVER (PARTITION BY m % 99 ORDER BY s) AS r FROM wide) w"
    " GROUP BY g ORDER BY g",
]
REBUILT = "SELECT n, k, md5(s || k) AS t FROM wide, generate_series(1, 5) AS numbers (k)"
CHECKSUM = "SELECT count(*), sum(n * k), min(t), max(t) FROM rebuilt"
RUNNING = """SELECT id::text, attempts FROM shardline.queries
    WHERE username LIKE 'limited%' AND state = 'running' AND waiting_for IS NULL AND attempts > 0 AND progress < 1
    AND query LIKE '%generate_series%'"""


def set_up(stage: Stage) -> None:
    admin = Client(stage, "crowd", SETTINGS)
    admin.ask(f"CREATE SCHEMA crowd; {TABLE}; CREATE RESOURCE GROUP few WITH (CONCURRENCY = 1, MEMORY_QUOTA = 8)")
    for user in set(USERS):
        admin.ask(f"CREATE USER {user} PASSWORD '{user}' RIGHTS read")
        if user.startswith("limited"):
            admin.ask(f"ALTER ROLE {user} RESOURCE GROUP few")


def analyze(stage: Stage, position: int) -> None:
    # The scale makes each of the queries a heavy one.
    client = Client(stage, f"crowd{position}", f"{SETTINGS}; SET shardline.size_scale = 20", USERS[position])
    with duckdb.connect(config={"threads": 1}) as oracle:
        oracle.execute(TABLE)
        answers: list[Rows] = [plain(oracle.execute(sql).fetchall()) for sql in QUERIES]
    while stage.goes_on():
        with client.call("heavy query", client.rng.choice([1, 1, *range(len(QUERIES))])) as call:
            call.rows, call.expected = client.ask(QUERIES[call.number]), answers[call.number]


def rebuild(stage: Stage, _: int) -> None:
    """A long write, which gives way to the queries."""
    client = Client(stage, "rebuilder", f"{SETTINGS}; SET shardline.size_scale = 20")
    with duckdb.connect(config={"threads": 1}) as oracle:
        oracle.execute(f"{TABLE}; CREATE TABLE rebuilt AS {REBUILT}")
        answer = plain(oracle.execute(CHECKSUM).fetchall())
    while stage.goes_on():
        with client.call("rebuild") as call:
            client.ask(f"BEGIN; CREATE TABLE rebuilt AS {REBUILT} DISTRIBUTED BY (t)")
            call.rows, call.expected = client.ask(CHECKSUM), answer
            client.ask("ROLLBACK")


def watch(stage: Stage, _: int) -> None:
    admin = Client(stage, "crowd", SETTINGS)
    while stage.goes_on():
        with admin.call("running") as call:
            call.rows = admin.ask(RUNNING)
        time.sleep(0.3)


def judge(record: list[Call]) -> Iterator[Breach]:
    """The nodes are not read at one instant, but what ran in two readings in a row ran at once between them.

    The ticket of a node that has failed is given to another, so readings near a fault prove nothing.
    """
    faults = [it for it in record if it.kind == "fault"]
    for one, two in itertools.pairwise(it for it in record if it.kind == "running"):
        is_calm = not any(it.start < two.end and one.start < it.end + 2 for it in faults)
        if is_calm and sum(row in one.rows for row in two.rows) > 1:
            yield "a resource group ran more statements than it may", two


ERRORS: dict[str, tuple[str, ...]] = {"heavy query": (), "rebuild": (), "running": ()}
SCENE = Scene(set_up, [*[analyze] * len(USERS), rebuild, watch], judge, ERRORS)
