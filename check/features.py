"""More clients, beside those of clients.py: other frontends, savepoints, cursors, large transactions, schema changes,
users and cancelling. Their writes are streams like any other, so the same readers and the same verdict watch them."""

import argparse
import itertools
import os
import random
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress

import psycopg

import frontends
import ledger
import workload
from clients import Clients, connect, execute, in_transaction
from record import Record, now

LARGE_EVERY_S, BACKUP_EVERY_S, CANCEL_EVERY_S = 15, 20, 10
LARGE_INSERTS, LARGE_ROWS = [15, 50, 100], 60  # Each insert leaves a file in most of 20 or more shards.
CANCEL_GIVE_UP_S = 35
STAYING_READ_EVERY_S, STAYING_WRITE_EVERY_S = 0.4, 0.6
MOST_STAYING_CLIENTS = 200  # Two for each node that a run has at once.
ENDLESS_QUERY = "SELECT count(*) AS {mark} FROM wide a, wide b WHERE (a.id + b.next_id) % 7 = 0"
WRITES = ["binary copy", "savepoints", "flight ingest", "flight transaction", "load command"]


class AllClients(Clients):
    def __init__(self, addresses, record, seed, binary):
        super().__init__(addresses, record, seed)
        self.binary, self.marks, self.ledger_streams = binary, itertools.count(), [0]
        self.wants_large, self.commits_large = threading.Event(), threading.Event()  # So that a fault can aim at a commit.

    def set_up(self):
        super().set_up()
        with connect(next(iter(self.addresses.values())), 30) as connection:
            for sql in ledger.SETUP:
                connection.execute(sql)

    def more_roles(self):
        def every(seconds, action):
            def role(rng):
                while not self.stopping.wait(rng.uniform(0, 2 * seconds)):
                    action(rng)

            return role

        return [
            self.write_otherwise, self.write_ledger, self.write_large, every(0.3, self.read_otherwise), every(0.5, self.alter),
            every(1, self.change_user), every(CANCEL_EVERY_S, self.cancel), every(BACKUP_EVERY_S, self.back_up),
            self.stay_with_each_node,
        ]  # fmt: skip

    def new_stream(self):
        stream = self.live_streams[threading.get_ident()] = next(self.stream_numbers)
        return stream

    def stay_with_each_node(self, rng):
        """The other clients choose a node for each operation, so all of them may come to wait on one that hangs. These
        do not: each node has a reader and a writer of its own, for as long as it is among `addresses`."""
        staying = {}
        with ThreadPoolExecutor(MOST_STAYING_CLIENTS) as pool:
            while not self.stopping.wait(0.2):
                for node in sorted(dict(self.addresses)):
                    if node not in staying:
                        roles = self.read_from, self.write_to
                        staying[node] = [pool.submit(role, random.Random(rng.random()), node) for role in roles]
        for client in itertools.chain(*staying.values()):
            client.result()

    def stays(self, node, pause_s):
        return not self.stopping.wait(pause_s) and node in self.addresses

    def read_from(self, rng, node):
        while self.stays(node, STAYING_READ_EVERY_S):
            self.send(rng, "read", [self.some_query(rng)], node, stays=True)

    def write_to(self, rng, node):
        while self.stays(node, 0):
            stream = self.new_stream()
            for step in range(workload.WRITES_PER_STREAM):
                kind, statements = workload.write(rng, stream, step)
                statements = in_transaction(statements) if len(statements) > 1 else statements
                if self.send(rng, kind, statements, node, stream=stream) == "unknown" or not self.stays(node, STAYING_WRITE_EVERY_S):
                    break

    def some_node(self, rng):
        return rng.choice(sorted(dict(self.addresses).items()))

    def send_through(self, frontend, rng, kind, statements, **fields):
        """As `send`, through Flight SQL or a command."""
        (node, address), start, outcome, opened, statement = self.some_node(rng), now(), "ok", None, None
        try:
            if frontend is frontends.Flight:
                opened = frontend(address, os.environ["PGPASSWORD"], len(statements) > 1)
            else:
                opened = frontend(address, self.binary)
            for statement in statements:
                statement["start"] = now()
                try:
                    opened.execute(statement)
                finally:
                    statement["end"] = now()
        except frontends.Refused as error:
            may_commit = statement is statements[-1] and statement["sql"] != "ROLLBACK" and not statement.get("has_bad_row")
            outcome = "unknown" if may_commit and not error.is_certain else "failed"
            fields.update(sqlstate=error.sqlstate, error=str(error)[:400])
        sent = [statement for statement in statements if "start" in statement]
        self.record.add("operation", kind=kind, node=node, start=start, end=now(), outcome=outcome, statements=sent, **fields)
        if opened:
            opened.close()
        return outcome

    def write_otherwise(self, rng):
        while not self.stopping.is_set():
            stream = self.new_stream()
            for step in range(workload.WRITES_PER_STREAM // 4):
                if self.write_once(rng, rng.choice(WRITES), stream, step) == "unknown" or self.stopping.wait(0.2):
                    break

    def write_once(self, rng, kind, stream, step, **fields):
        orders, items = workload.orders_and_items(rng, stream, step, rng.randint(1, 200))
        copies = [workload.copy("orders", orders), workload.copy("items", items)]
        end, fields = "ROLLBACK" if rng.random() < 0.1 else "COMMIT", {"stream": stream, **fields}
        if kind == "binary copy":
            return self.send(rng, kind, [workload.binary_copy("orders", orders)], **fields)
        if kind == "savepoints":
            return self.send(rng, kind, in_transaction(workload.with_savepoints(rng, stream, orders, items), end), **fields)
        if kind == "flight ingest":
            return self.send_through(frontends.Flight, rng, kind, copies[:1], **fields)
        if kind == "flight transaction":
            statements = in_transaction([*copies, workload.query("colocated", [stream])], end)
            return self.send_through(frontends.Flight, rng, kind, statements, **fields)
        has_bad_row = rng.random() < 0.2 and "is_final" not in fields
        return self.send_through(frontends.Command, rng, kind, [{**copies[0], "has_bad_row": has_bad_row}], **fields)

    def write_large(self, rng):
        while not self.stopping.is_set():
            self.wants_large.clear()
            self.write_large_once(rng)
            due = now() + LARGE_EVERY_S
            while now() < due and not self.stopping.is_set() and not self.wants_large.wait(0.2):
                pass

    def write_large_once(self, rng, **fields):
        def commit(_):
            self.commits_large.set()
            return "COMMIT"

        stream, statements = self.new_stream(), [{"sql": workload.WRITE_FILES}]
        for step in range(rng.choice(LARGE_INSERTS)):
            orders, items = workload.orders_and_items(rng, stream, step // 2, LARGE_ROWS)
            statements.append(workload.insert("items", items) if step % 2 else workload.insert("orders", orders))
        self.send(rng, "large", in_transaction(statements, commit), stream=stream, **fields)

    def write_ledger(self, rng):
        """With pauses, since a redistribution or a renaming commits only if no write came meanwhile."""
        while not self.stopping.is_set():
            stream = self.new_stream()
            self.ledger_streams.append(stream)
            for step in range(workload.WRITES_PER_STREAM):
                outcome = self.send(rng, "ledger write", in_transaction(ledger.write(rng, stream, step)), stream=stream)
                if outcome == "unknown" or self.stopping.wait(rng.choice([0, 0, 0.3, 2])):
                    break

    def alter(self, rng, **fields):
        statements = in_transaction(ledger.alter(), "ROLLBACK" if rng.random() < 0.1 else "COMMIT")
        self.send(rng, "alter", statements, counter=ledger.COUNTER, **fields)

    def read_otherwise(self, rng, kind=None, **fields):
        kind = kind or rng.choice(["ledger read", "ledger read", "cursor", "flight read", "read only"])
        if kind == "ledger read":
            statements = ledger.read(list(self.ledger_streams))
            if rng.random() < 0.2 or "is_final" in fields:
                statements += [{"sql": ledger.COLUMNS}, {"sql": ledger.DISTRIBUTION}]
            self.send(rng, kind, in_transaction(statements), **fields)
        elif kind == "read only":
            write = workload.aside("INSERT INTO notes VALUES (0, 1, 1)", fails_with="25006")
            self.send(rng, kind, [{"sql": "BEGIN READ ONLY"}, self.some_query(rng), write, {"sql": "COMMIT"}], **fields)
        elif kind == "cursor":
            declare, fetches = workload.cursor(self.some_query(rng), is_held := rng.random() < 0.5)
            between = self.some_query(rng)
            held = [*in_transaction([declare, between]), *fetches]
            self.send(rng, kind, held if is_held else in_transaction([declare, between, *fetches]), **fields)
        else:
            self.send_through(frontends.Flight, rng, kind, [self.some_query(rng)], **fields)

    def back_up(self, rng, **fields):
        statements = [{**workload.query("census"), "sql": "shardline backup"}]
        if "is_final" in fields:
            statements += [{**workload.query(name), "is_restored": True} for name in workload.ALL_QUERIES]
        self.send_through(frontends.Command, rng, "backup", statements, **fields)

    def change_user(self, rng, **fields):
        """After each acknowledged change, tries on some node what it should have allowed or forbidden."""
        user, sessions = f"user_{next(self.marks)}", {}
        read, write = "SELECT count(*) FROM countries", "DELETE FROM countries WHERE country_id < 0"

        def attempt(what, password, sql):
            node, address = sessions.get(what, [None])[0] or self.some_node(rng)
            event = {"what": what, "user": user, "sql": sql, "node": node, "start": now(), "changed": changed}
            try:
                if what not in sessions:
                    sessions[what] = (node, address), connect(address, 10, user, password)
                    event["admitted"] = now()
                execute(sessions[what][1], {"sql": sql})
            except psycopg.Error as error:
                event.update(error=str(error)[:400], sqlstate=error.sqlstate)
            self.record.add("access", end=now(), **event)

        for sql, attempts in [
            (f"CREATE USER {user} PASSWORD 'first' RIGHTS write", [("new user", "first", write)]),
            (f"ALTER USER {user} PASSWORD 'second'", [("old password", "first", read), ("new password", "second", read)]),
            (f"ALTER USER {user} RIGHTS read", [("demoted", "second", write)]),
            (f"DROP USER {user}", [("dropped", "second", read), ("dropped, new login", "second", read)]),
        ]:
            changed = now()
            if self.send(rng, "user", [{"sql": sql}], **fields) != "ok":
                break
            for what, password, tried in attempts:
                # Demotion and removal must reach the sessions that are open already.
                if (earlier := {"demoted": "new user", "dropped": "new password"}.get(what)) in sessions:
                    sessions[what] = sessions[earlier]
                attempt(what, password, tried)
        for _, connection in sessions.values():
            connection.close()

    def cancel(self, rng, **fields):
        """Starts a query that would take hours on one node, and cancels it from any."""
        mark, (node, address) = f"endless_{next(self.marks)}_", self.some_node(rng)
        find = {"sql": f"SELECT id FROM shardline.queries WHERE query LIKE 'SELECT count(*) AS {mark}%'"}
        cancel = {"sql": lambda _: f"CANCEL QUERY {find['rows'][0][0]}"}
        with suppress(psycopg.Error), connect(address) as connection, ThreadPoolExecutor(1) as pool:
            wire = socket.socket(fileno=os.dup(connection.fileno()))
            endless = {"sql": ENDLESS_QUERY.format(mark=mark)}
            running = pool.submit(execute, connection, endless)
            time.sleep(rng.uniform(0.3, 1))
            self.send(rng, "find query", [find])
            if find.get("rows") and not running.done() and self.send(rng, "cancel", [cancel], **fields) == "ok":
                has_ended = bool(wait([running], CANCEL_GIVE_UP_S).done)
                sqlstate = getattr(running.exception(), "sqlstate", None) if has_ended else None
                times = {"start": endless["start"], "acknowledged": cancel["end"], "end": endless.get("end", now())}
                self.record.add("canceled", node=node, has_ended=has_ended, sqlstate=sqlstate, **times)
            with wire, suppress(OSError):
                wire.shutdown(socket.SHUT_RDWR)

    def read_everything(self):
        """With all faults over and nobody else at work, every kind of operation must succeed."""
        rng = random.Random(self.seed)
        for kind in WRITES:
            self.write_once(rng, kind, self.new_stream(), 0, is_final=True)
        for action in [self.write_large_once, *[self.alter] * len(ledger.CHANGES), self.change_user, self.cancel, self.back_up]:
            action(rng, is_final=True)
        for kind in ["ledger read", "cursor", "flight read", "read only"]:
            self.read_otherwise(rng, kind, is_final=True)
        super().read_everything()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description="Load a fresh cluster whose faults are made by someone else.")
    parser.add_argument("nodes", nargs="+", metavar="NAME=HOST:PORT", help=f"each also has --flight HOST:{frontends.FLIGHT_PORT}")
    parser.add_argument("--binary", default="target/release/shardline")
    parser.add_argument("--record", required=True, help="the record's directory")
    parser.add_argument("--seconds", type=float, required=True)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--writers", type=int, default=3)
    parser.add_argument("--readers", type=int, default=5)
    args = parser.parse_args()
    record = Record(f"{args.record}/clients.jsonl")
    clients = AllClients(dict(n.split("=") for n in args.nodes), record, args.seed, args.binary)
    clients.set_up()
    clients.start(args.writers, args.readers)
    print("loading", flush=True)
    time.sleep(args.seconds)
    clients.stop()
    clients.read_everything()
