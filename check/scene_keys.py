"""The racing writes of hot_keys.py as a scene, so that they also meet failing disks and networks."""

import itertools
import time
from collections.abc import Iterator
from dataclasses import asdict

import hot_keys
from hot_keys import Request
from launched import Session
from scene import Breach, Call, Client, Scene, Stage

SETTINGS = "SET search_path = hot; SET shardline.reuse = always"


def set_up(stage: Stage) -> None:
    admin = Client(stage, "keys", SETTINGS)
    admin.ask(hot_keys.SETUP.format(""))
    admin.ask("CREATE DERIVED TABLE sums AS SELECT k, sum(n) FROM lists GROUP BY k")


def send(client: Client, request: Request, prepare: bool = False) -> None:
    with client.call(request.kind, usual="23505") as call:
        session = Session([])
        session.connection = client.connection
        call.rows, call.state = [[asdict(request.send(session, prepare))]], request.state


def race(stage: Stage, position: int) -> None:
    client = Client(stage, f"keys{position}", SETTINGS)
    for number in itertools.takewhile(lambda _: stage.goes_on(), itertools.count()):
        request = hot_keys.draw(client.rng, int(time.monotonic() / hot_keys.KEY_LIFE_S), f"{position}.{number} ")
        send(client, request, ";" not in request.sql and client.rng.random() < 0.5)


def finish(stage: Stage) -> None:
    admin = Client(stage, "keys", SETTINGS)
    [[first, last]] = admin.ask("SELECT min(k), max(k) FROM lists")
    send(admin, hot_keys.scan(first, last))
    send(admin, hot_keys.all_claims())


def judge(record: list[Call]) -> Iterator[Breach]:
    calls = [it for it in record if it.kind in ERRORS]
    requests = [Request(**it.rows[0][0]) for it in calls]
    for what, request in itertools.chain(hot_keys.judge_lists(requests), hot_keys.judge_claims(requests)):
        yield what, calls[requests.index(request)]


ERRORS: dict[str, tuple[str, ...]] = {
    **dict.fromkeys(["append", "claim", "move", "release"], ("23505", "40001")),
    **dict.fromkeys(["read", "sum", "claims"], ()),
}
SCENE = Scene(set_up, [race] * 4, judge, ERRORS, finish)
