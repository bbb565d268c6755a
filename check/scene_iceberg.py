"""Rivals append numbered batches to one Iceberg table, which others read meanwhile."""

import itertools
import time
from collections.abc import Iterator

import scene_lake
from scene import Breach, Call, Client, Scene, Stage

APPENDERS = 2


def sums(stage: Stage) -> str:
    return scene_lake.SUMS.format(f"read_iceberg('{stage.lake}/iceberg')")


def append(client: Client, batch: int) -> Call:
    size = scene_lake.SIZES[batch % len(scene_lake.SIZES)]
    rows = f"""SELECT {batch} AS batch, n, (n * 7919 + {batch}) % 10007 AS v, 'x' || left(md5(n::text), n::integer % 32)
        AS pad FROM generate_series(0::bigint, {size - 1}) AS numbers (n)"""
    with client.call("iceberg append", batch) as call:
        call.rows = client.ask(
            f"COPY (SELECT DISTINCT * FROM ({rows}) r) TO '{client.stage.lake}/iceberg' (FORMAT iceberg)"
        )
        call.expected = [[size]]
    return call


def set_up(stage: Stage) -> None:
    admin = Client(stage, "iceberg", "")
    scene_lake.declare(admin)
    append(admin, 0)


def write(stage: Stage, position: int) -> None:
    client = Client(stage, f"iceberg{position}", "")
    for batch in itertools.takewhile(lambda _: stage.goes_on(), itertools.count(1 + position, APPENDERS)):
        append(client, batch)
        time.sleep(client.rng.uniform(0, 4))


def read(stage: Stage, position: int) -> None:
    client = Client(stage, f"iceberg{position}", "")
    while stage.goes_on():
        with client.call("iceberg census") as call:
            call.rows = client.ask(sums(stage))
        time.sleep(2)


def finish(stage: Stage) -> None:
    Client(stage, "iceberg", "").insist("iceberg census", sums(stage))


def judge(record: list[Call]) -> Iterator[Breach]:
    appends = {it.number: it for it in record if it.kind == "iceberg append"}
    for call in (it for it in record if it.kind == "iceberg census" and it.state == "ok"):
        yield from ((f"in Iceberg, {what}", call) for what in scene_lake.judge_snapshot(call, call.rows, appends, {}))


ERRORS: dict[str, tuple[str, ...]] = dict.fromkeys(["iceberg append", "iceberg census"], ())
SCENE = Scene(set_up, [*[write] * APPENDERS, read], judge, ERRORS, finish)
