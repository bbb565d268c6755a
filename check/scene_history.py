"""Long statements change and read a table. Meanwhile it is cloned, read as of the past, and backed up in increments."""

import itertools
import re
import time
from collections.abc import Iterator
from dataclasses import replace

import chain
from launched import Launched
from scene import Breach, Call, Client, Scene, Stage, command, read_calls

SETTINGS = "SET search_path = history"
OWNER, KEPT_CLONES, MOST_RESTORES = 1, 3, 12
NOT_KEPT = "55000"
# Each has the rows of the table, by way of shuffles.
DETOURS = [
    "(SELECT l.owner, l.id, l.a, r.b, r.note FROM ledger l JOIN ledger r"
    " ON l.id * 3 + l.a = r.id * 3 + r.a AND l.id + 1 = r.id + 1) d",
    "(SELECT owner, id + 1 - 1 AS id, sum(a) AS a, max(b) AS b, min(note) AS note FROM ledger GROUP BY 1, 2) d",
    "(SELECT * FROM (SELECT *, count(*) OVER (PARTITION BY b) AS peers FROM ledger) w WHERE peers > 0) d",
    "(SELECT l.* FROM ledger l LEFT JOIN numbers ON n = b WHERE n IS NOT NULL OR b = 0) d",
]


def digest(source: str) -> str:
    return chain.DIGEST.format(source, OWNER)


def set_up(stage: Stage) -> None:
    Client(stage, "history", SETTINGS).ask(f"""CREATE SCHEMA history; {chain.NUMBERS};
        CREATE TABLE ledger {chain.COLUMNS} DISTRIBUTED BY (id); {chain.first_row("ledger", OWNER)}""")


def write(stage: Stage, position: int) -> None:
    client = Client(stage, f"history{position}", SETTINGS)

    def draw() -> list[chain.Statement]:
        client.setup = f"{setup}; SET shardline.keep_work = {client.rng.choice(['always', 'on'])}"
        client.leave()
        return [
            chain.bulk_change("ledger", OWNER, chain.MOST_ROWS, client.rng) for _ in range(client.rng.randint(1, 2))
        ]

    setup = client.setup
    chain.write(client, "ledger", OWNER, draw, pause_s=0.3)


def read_in_waves(stage: Stage, position: int) -> None:
    client = Client(stage, f"history{position}", f"{SETTINGS}; SET shardline.keep_work = always")
    while stage.goes_on():
        with client.call("long query", OWNER) as call:
            call.rows = client.ask(digest(client.rng.choice(DETOURS)))


def read_the_past(stage: Stage, position: int) -> None:
    """A moment is a time of this machine's clock. Its call tells when that was in the record's own time."""
    client, moments = Client(stage, f"history{position}", SETTINGS), list[float]()
    while stage.goes_on():
        start, moment = time.monotonic(), time.time()
        stage.note(Call("moment", client.name, "", start - 0.001, time.monotonic() + 0.001, len(moments)))
        moments.append(moment)
        time.sleep(0.5)
        with client.call("as of", client.rng.randrange(len(moments)), usual=NOT_KEPT) as call:
            call.rows = client.ask(digest(f"ledger FOR SYSTEM_TIME AS OF to_timestamp({moments[call.number]})"))


def clone(stage: Stage, position: int) -> None:
    """A clone is read for as long as it is kept, while the table goes on changing."""
    client, kept = Client(stage, f"history{position}", SETTINGS), []
    for number in itertools.takewhile(lambda _: stage.goes_on(), itertools.count()):
        with client.call("clone", number) as call:
            client.ask(f"CREATE TABLE clone{number} CLONE ledger")
        kept += [number] * (call.state == "ok")
        for it in kept:
            client.insist("clone's rows", digest(f"clone{it}"), it)
        if len(kept) > KEPT_CLONES:
            name = f"clone{(oldest := kept.pop(0))}"
            with client.call("drop") as call:
                client.ask(f"DROP TABLE {name}")
            if call.state == "ok":
                time.sleep(client.rng.uniform(0, 3))
                with client.call("undrop") as call:
                    client.ask(f"UNDROP TABLE {name}")
            if call.state == "ok":
                client.insist("clone's rows", digest(name), oldest)
                client.insist("change of a clone", f"UPDATE {name} SET b = -1 WHERE id % 2 = 0")
                client.insist("drop", f"DROP TABLE IF EXISTS {name} PURGE")


def back_up(stage: Stage, position: int) -> None:
    client = Client(stage, f"history{position}", SETTINGS)
    for number in itertools.takewhile(lambda _: stage.goes_on(), itertools.count()):
        with client.call("increment", number) as call:
            call.rows = [[command(client, "backup", str(stage.record / "increments"), "--incremental")]]
        time.sleep(5)


def finish(stage: Stage) -> None:
    """Restores some of the snapshots, the last among them, into another cluster."""
    Client(stage, "history", SETTINGS).insist("long query", digest("ledger"), OWNER)
    backups = [it for it in read_calls(stage.record) if it.kind == "increment" and it.state == "ok"]
    cluster = Launched(stage.cluster.binary, stage.record / "restored-increments")
    cluster.launcher("up", "--nodes", "2", "--memory", "128MiB", "--threads", "2", "--port", "0")
    try:
        admin = Client(replace(stage, cluster=cluster), "history", SETTINGS)
        for backup in backups[:: -(1 + len(backups) // MOST_RESTORES)]:
            [moment] = re.findall(r"\d{4}-\d\d-\d\d [\d:.]+\+00", backup.rows[0][0])[-1:]
            with admin.call("increment's rows", backup.number) as call:
                command(admin, "restore", str(stage.record / "increments"), "--at", moment, "--only", "history.ledger")
                call.rows = admin.ask(digest("ledger"))
                admin.ask("DROP SCHEMA history CASCADE")
    finally:
        cluster.launcher("down")


def judge(record: list[Call]) -> Iterator[Breach]:
    yield from chain.judge_reads(record, "ledger", OWNER, ["long query"])
    versions, first = chain.Versions(record, "ledger", OWNER), dict[tuple[str, int], Call]()
    origins = {(it.kind, it.number): it for it in record}
    has_true_clocks = not any(it.kind == "fault" and it.state == "clock_jump" for it in record)
    for call in (it for it in record if it.kind in ORIGINS and it.state == "ok"):
        origin = origins[ORIGINS[call.kind], call.number]
        if call.kind == "as of" and not has_true_clocks:
            origin = replace(call, start=0)
        elif first.setdefault((call.kind, call.number), call).rows != call.rows:
            yield f"{call.kind}: the past has changed", call
        yield from ((f"{call.kind}: {what}", call) for what in versions.judge(call.rows, origin.start, origin.end))


# Each of these readings has the rows of the time of an earlier call with the same number.
ORIGINS = {"as of": "moment", "clone's rows": "clone", "increment's rows": "increment"}
KINDS = ["long query", "clone", "drop", "undrop", "change of a clone", "increment", *ORIGINS]
ERRORS: dict[str, tuple[str, ...]] = {**dict.fromkeys(KINDS, ()), "as of": (NOT_KEPT,), "ledger write": ()}
SCENE = Scene(set_up, [write, read_in_waves, read_the_past, clone, back_up], judge, ERRORS, finish)
