"""An admin keeps changing grants and a row policy, while their subject reads and writes through SQL and Flight.

Each change is an epoch. It grants or revokes, and its policy shows only the rows that bear its number.
"""

import itertools
import time
from collections.abc import Iterator
from contextlib import suppress
from typing import Any

import adbc_driver_flightsql.dbapi as flightsql
import pyarrow
from scene import GIVE_UP_S, Breach, Call, Client, Failure, Rows, Scene, Stage, maybe_before, plain, surely_before

SETTINGS = "SET search_path = rights; SET shardline.reuse = always"
USER, LABELS, ROWS_A_LABEL, REFUSED = "subject", 200, 10, "42501"
QUERY = "SELECT label, count(*) FROM rights.secrets WHERE n > {} GROUP BY label"
GRANT = "GRANT team TO subject; GRANT USAGE ON SCHEMA rights TO team; GRANT SELECT, INSERT ON secrets, notes TO team"
REVOKES = [
    "REVOKE team FROM subject",
    "REVOKE USAGE ON SCHEMA rights FROM team",
    "REVOKE ALL ON secrets, notes FROM team",
]


def is_granted(epoch: int) -> bool:
    return epoch % 3 != 2


def policy(epoch: int) -> str:
    return f"CREATE POLICY shown ON secrets FOR SELECT TO team USING (label = {epoch % LABELS})"


def set_up(stage: Stage) -> None:
    admin = Client(stage, "rights", SETTINGS)
    admin.ask(f"""CREATE SCHEMA rights; CREATE ROLE team; CREATE ROLE {USER} LOGIN PASSWORD '{USER}';
        CREATE TABLE secrets AS SELECT n, n % {LABELS} AS label FROM generate_series(1, {LABELS * ROWS_A_LABEL}) n;
        CREATE TABLE notes (n bigint); CREATE TABLE epochs (epoch integer PRIMARY KEY)""")
    admin.ask("CREATE DERIVED TABLE labels AS SELECT label, n, count(*) FROM secrets GROUP BY 1, 2")
    admin.ask(f"ALTER TABLE secrets ENABLE ROW LEVEL SECURITY; {policy(0)}; {GRANT}")


def change(stage: Stage, _: int) -> None:
    admin = Client(stage, "rights", SETTINGS)
    for epoch in itertools.takewhile(lambda _: stage.goes_on(), itertools.count(1)):
        rights = GRANT if is_granted(epoch) else admin.rng.choice(REVOKES)
        sql = f"INSERT INTO epochs VALUES ({epoch}); DROP POLICY shown ON secrets; {policy(epoch)}; {rights}"
        admin.insist("epoch", sql, epoch, if_done="23505")
        time.sleep(admin.rng.uniform(0, 0.6))


def numbers(stage: Stage, position: int) -> Iterator[int]:
    for number in itertools.takewhile(lambda _: stage.goes_on(), itertools.count(position * 1_000_000)):
        yield number
        time.sleep(0.1)


def through_sql(stage: Stage, position: int) -> None:
    client = Client(stage, f"rights{position}", SETTINGS, USER)
    for number in numbers(stage, position):
        with client.call("guarded read", usual=REFUSED) as call:
            call.rows = client.ask(QUERY.format("%s"), 0)
        with client.call("guarded write", number, usual=REFUSED):
            client.ask("INSERT INTO rights.notes VALUES (%s)", number)


def open_flight(client: Client) -> Any:
    address = client.node["flight"]
    options = {f"adbc.flight.sql.rpc.timeout_seconds.{it}": str(GIVE_UP_S) for it in ("query", "fetch", "update")}
    options |= {"username": USER, "password": USER}
    if address.startswith("127."):
        return flightsql.connect(f"grpc://{address}", db_kwargs=options, autocommit=True)
    options["adbc.flight.sql.client_option.tls_skip_verify"] = "true"  # The nodes sign their own certificates.
    return flightsql.connect(f"grpc+tls://{address}", db_kwargs=options, autocommit=True)


def through_flight(stage: Stage, position: int) -> None:
    client, flight, node = Client(stage, f"rights{position}", SETTINGS, USER), None, None
    for number in numbers(stage, position):
        with client.call("guarded ingest" if number % 2 else "guarded fetch", number, usual=REFUSED) as call:
            try:
                if flight is None or node is not client.node:
                    with suppress(flightsql.Error):
                        flight.close() if flight else None
                    flight = None
                    flight, node = open_flight(client), client.node
                with flight.cursor() as cursor:
                    if number % 2:
                        cursor.adbc_ingest("notes", pyarrow.table({"n": [number]}), "append", db_schema_name="rights")
                    else:
                        cursor.execute(QUERY.format("$1"), [0])
                        call.rows = plain(cursor.fetchall())
            except (flightsql.Error, pyarrow.ArrowException, OSError) as error:
                raise Failure(str(error)) from error
    with suppress(flightsql.Error):
        flight.close() if flight else None


def finish(stage: Stage) -> None:
    Client(stage, "rights", SETTINGS).insist("notes", "SELECT n FROM notes")


def judge(record: list[Call]) -> Iterator[Breach]:
    changes = [it for it in record if it.kind == "epoch"]
    last = next(it for it in reversed(record) if it.kind == "notes")
    notes = [row[0] for row in last.rows]
    for call in (it for it in record if it.kind.startswith("guarded")):
        is_write = call.kind in ("guarded write", "guarded ingest")
        if is_write and not surely_before(call, last) <= notes.count(call.number) <= maybe_before(call, last):
            yield "a write is lost or doubled, or was saved although it failed", call
        done = (it.number for it in changes if it.state in ("ok", "23505") and it.end < call.start)
        epochs = range(max(done, default=0), max((it.number for it in changes if it.start < call.end), default=0) + 1)
        answers: list[Rows] = [[] if is_write else [[it % LABELS, ROWS_A_LABEL]] for it in epochs if is_granted(it)]
        if call.state == "ok" and call.rows not in answers:
            is_torn = not is_write and not call.rows and len(answers) > 1
            yield "no row beside a change of policy" if is_torn else "a right or a policy outlived its change", call
        if call.state == REFUSED and all(map(is_granted, epochs)):
            yield "a right was not granted", call


KINDS = ["guarded read", "guarded write", "guarded fetch", "guarded ingest"]
ERRORS: dict[str, tuple[str, ...]] = {"epoch": ("40001", "23505"), "notes": (), **dict.fromkeys(KINDS, (REFUSED,))}
SCENE = Scene(set_up, [change, through_sql, through_flight], judge, ERRORS, finish)
