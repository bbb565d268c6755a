"""Doctors go off call only while another is on call. Snapshots alone would let the last two leave at once.

Each has a table of their own, reads the others by SERIALIZABLE or FOR UPDATE, and moves a row by a write inside WITH.
"""

import time
from collections.abc import Iterator

from scene import Breach, Call, Client, Scene, Stage

SETTINGS = "SET search_path = rota"
DOCTORS = 3
ON_CALL = "SELECT * FROM (" + " UNION ALL ".join(f"TABLE on{it}" for it in range(DOCTORS)) + ") d"
CENSUS = f"SELECT (SELECT count(*) FROM ({ON_CALL}) o), (SELECT count(*) FROM off)"


def set_up(stage: Stage) -> None:
    admin = Client(stage, "rota", SETTINGS)
    admin.ask("CREATE SCHEMA rota; CREATE TABLE off (doctor integer)")
    for it in range(DOCTORS):
        admin.ask(f"CREATE TABLE on{it} AS SELECT {it} AS doctor")
    admin.ask(f"CREATE FUNCTION on_call() RETURNS SETOF integer LANGUAGE sql AS $${ON_CALL}$$")


def move(source: str, target: str, doctor: int) -> str:
    return f"WITH d AS (DELETE FROM {source} WHERE doctor = {doctor} RETURNING *) INSERT INTO {target} SELECT * FROM d"


def work(stage: Stage, doctor: int) -> None:
    client = Client(stage, f"rota{doctor}", SETTINGS)
    while stage.goes_on():
        with client.call("shift", doctor):
            if client.rng.random() < 0.5:
                client.ask("BEGIN ISOLATION LEVEL SERIALIZABLE")
                present = client.ask(client.rng.choice([ON_CALL, "SELECT * FROM on_call()"]))
            else:
                client.ask("BEGIN")
                present = [row for it in range(DOCTORS) for row in client.ask(f"SELECT * FROM on{it} FOR UPDATE")]
            time.sleep(client.rng.uniform(0, 0.2))
            if [doctor] not in present:
                client.ask(move("off", f"on{doctor}", doctor))
            elif len(present) > 1:
                client.ask(move(f"on{doctor}", "off", doctor))
            client.ask("COMMIT")
        with client.call("rota") as call:
            call.rows = client.ask(CENSUS)


def judge(record: list[Call]) -> Iterator[Breach]:
    for call in (it for it in record if it.kind == "rota" and it.state == "ok"):
        [[on_call, off]] = call.rows
        if on_call + off != DOCTORS:
            yield "a write inside WITH has lost or doubled a row", call
        elif not on_call:
            yield "write skew", call


ERRORS: dict[str, tuple[str, ...]] = {"shift": ("40001",), "rota": ()}
SCENE = Scene(set_up, [work] * DOCTORS, judge, ERRORS)
