"""Clients that load a cluster through all its nodes, and record all that they send and get back. They judge nothing."""

import itertools
import os
import random
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import psycopg

import workload
from record import now

GIVE_UP_S = 120  # Four times the wait that is promised for an error.
STRATEGIES = ["auto", "shuffle", "broadcast"]


def connect(address, timeout_s=3, user="shardline", password=""):
    dsn = f"postgresql://{user}:{password}@{address}/shardline"  # The admin's password is in PGPASSWORD.
    return psycopg.connect(dsn, autocommit=True, connect_timeout=timeout_s, prepare_threshold=None, keepalives_idle=5)


def plain_rows(rows):
    return [[v if v is None or isinstance(v, str) else int(v) for v in row] for row in rows]


def execute(connection, statement, timeout_s=GIVE_UP_S):
    """Runs a statement, and notes in it when it ran and what came back."""
    with socket.socket(fileno=os.dup(connection.fileno())) as wire:

        def give_up():
            statement["gave_up"] = True
            with suppress(OSError):
                wire.shutdown(socket.SHUT_RDWR)

        timer = threading.Timer(timeout_s, give_up)
        timer.start()
        statement["start"] = now()
        try:
            cursor = connection.cursor()
            if "sent" in statement:
                with cursor.copy(statement["sql"]) as copy:
                    if "types" in statement:
                        copy.set_types(statement["types"])
                    for row in statement["sent"]:
                        copy.write_row(row)
            else:
                cursor.execute(statement["sql"])
            statement["count"], statement["tag"] = cursor.rowcount, cursor.statusmessage
            if cursor.description:
                statement["rows"] = plain_rows(cursor)
        except psycopg.Error as error:
            if error.sqlstate != statement.get("fails_with", ""):
                raise
            statement["count"], statement["sqlstate"] = -1, error.sqlstate
        finally:
            statement["end"] = now()
            timer.cancel()
    return statement


def in_transaction(statements, end="COMMIT"):
    return [{"sql": "BEGIN"}, *statements, {"sql": end}]


class Clients:
    def __init__(self, addresses, record, seed):
        self.addresses = addresses  # Node name to HOST:PORT. The caller may change it as nodes come and go.
        self.known_addresses = dict(addresses)  # A node may go just after a client has chosen it.
        self.record, self.seed = record, seed
        self.stopping = threading.Event()
        self.stream_numbers = itertools.count()
        self.live_streams = {}
        self.local = threading.local()

    def set_up(self):
        with connect(next(iter(self.addresses.values())), 30) as connection:
            for table, (columns, distribution) in workload.TABLES.items():
                connection.execute(f"CREATE TABLE {table} ({columns}) DISTRIBUTED {distribution}")
            for table, rows in workload.FIRST_ROWS.items():
                execute(connection, workload.copy(table, rows))
            for sql in workload.WIDE_SETUP:
                connection.execute(sql)

    def start(self, writers=3, readers=5):
        roles = [self.write] * writers + [self.read] * readers + [self.bump] * 2 + [self.join_wide] + self.more_roles()
        self.pool = ThreadPoolExecutor(len(roles))
        self.running = [self.pool.submit(role, random.Random(f"{self.seed}/{i}")) for i, role in enumerate(roles)]

    def more_roles(self):
        return []

    def stop(self):
        self.stopping.set()
        for client in self.running:
            client.result()

    def send(self, rng, kind, statements, node=None, settings=None, **fields):
        """One operation: a statement or a transaction. Its outcome is ok, failed, or unknown."""
        self.known_addresses.update(addresses := dict(self.addresses))
        node = node or rng.choice(sorted(addresses))
        connections = vars(self.local).setdefault("connections", {})
        settings = settings or {
            "join_strategy": rng.choice(STRATEGIES),
            "estimate_scale": rng.choice([1, 1, 0.001, 1000]),
        }
        start, outcome, error = now(), "ok", None
        for is_fresh in (node not in connections, True):
            try:
                if is_fresh:
                    connections[node] = connect(self.known_addresses[node], 10)
                script = "; ".join(f"SET shardline.{name} = '{value}'" for name, value in settings.items())
                execute(connections[node], {"sql": script}, 10)
                error = None
                break
            except psycopg.Error as e:
                # Like any pool, replace an idle connection that a restart has ended. Nothing was sent on it yet.
                error = e
                if node in connections:
                    connections.pop(node).close()
                if is_fresh:
                    break
        try:
            for statement in [] if error else statements:
                if callable(statement["sql"]):  # Its text depends on earlier answers.
                    statement["sql"] = statement["sql"](statements)
                execute(connections[node], statement)
        except psycopg.Error as e:
            error = e
            is_lost = connections[node].closed or e.sqlstate is None
            if statement is statements[-1] and statement["sql"] != "ROLLBACK" and (is_lost or e.sqlstate == "40003"):
                outcome = "unknown"
            connections.pop(node).close()
        if error:
            outcome = "failed" if outcome == "ok" else outcome
            fields.update(sqlstate=error.sqlstate, error=str(error)[:400])
        sent = [statement for statement in statements if "start" in statement]
        self.record.add(
            "operation", kind=kind, node=node, start=start, end=now(), outcome=outcome, settings=settings,
            statements=sent, **fields,
        )  # fmt: skip
        if error:
            time.sleep(0.05)
        return outcome

    def some_query(self, rng):
        name = rng.choice(list(workload.QUERIES))
        live = list(self.live_streams.values()) or [0]
        if name == "rows":
            return workload.query(name, [rng.choice(live)])
        old = [rng.randint(0, max(live)) for _ in range(3)]
        return workload.query(name, None if rng.random() < 0.1 else sorted({*live, *old}))

    def write(self, rng):
        while not self.stopping.is_set():
            stream = self.live_streams[threading.get_ident()] = next(self.stream_numbers)
            for step in range(workload.WRITES_PER_STREAM):
                kind, statements = workload.write(rng, stream, step)
                if len(statements) > 1:
                    if rng.random() < 0.3:
                        statements.insert(rng.randint(0, len(statements)), self.some_query(rng))
                    statements = in_transaction(statements, "ROLLBACK" if rng.random() < 0.05 else "COMMIT")
                if self.send(rng, kind, statements, stream=stream) == "unknown" or self.stopping.wait(0.02):
                    break

    @contextmanager
    def open_write(self, rng, node):
        """A write to every shard, which is sent at the start of the block and committed at its end."""
        stream, is_written, may_commit = next(self.stream_numbers), threading.Event(), threading.Event()

        def commit(_):
            is_written.set()
            may_commit.wait()
            return "COMMIT"

        statements = in_transaction([workload.wide_insert(rng, stream)], commit)
        with ThreadPoolExecutor(1) as pool:
            sent = pool.submit(self.send, rng, "insert", statements, node, stream=stream)
            sent.add_done_callback(lambda _: is_written.set())
            is_written.wait()
            try:
                yield
            finally:
                may_commit.set()
            sent.result()

    def read(self, rng):
        while not self.stopping.is_set():
            if rng.random() < 0.15:
                self.send(rng, "read", in_transaction([self.some_query(rng) for _ in range(3)]))
            else:
                self.send(rng, "read", [self.some_query(rng)])

    def bump(self, rng):
        """Clients contend for a few rows, so that a lost update shows as two commits that read the same number."""
        while not self.stopping.wait(0.1):
            counter = rng.randrange(workload.COUNTERS)
            read = {"sql": f"SELECT n FROM counters WHERE id = {counter}"}
            update = {"sql": f"UPDATE counters SET n = n + 1 WHERE id = {counter}"}
            self.send(rng, "bump", in_transaction([read, update]), counter=counter)

    def join_wide(self, rng):
        while True:
            settings = {"join_strategy": rng.choice(STRATEGIES), "estimate_scale": rng.choice([1, 0.001])}
            self.send(rng, "wide", [{"sql": workload.WIDE_QUERY}], settings=settings)
            if self.stopping.wait(15):
                break

    def read_everything(self):
        """With all faults over, every node must give every answer."""
        rng = random.Random(self.seed)
        for node in list(self.addresses):
            for name in workload.QUERIES:
                if self.send(rng, "read", [workload.query(name)], node, is_final=True) != "ok":
                    return  # One failure breaks the promise, and each can take 30 seconds.
        for counter in range(workload.COUNTERS):
            read = {"sql": f"SELECT n FROM counters WHERE id = {counter}"}
            self.send(rng, "bump", in_transaction([read], "ROLLBACK"), counter=counter, is_final=True)
        self.send(rng, "wide", [{"sql": workload.WIDE_QUERY}], is_final=True)
