"""The ways into a cluster other than psycopg: Flight SQL, and the commands that load, back up and restore."""

import csv
import re
import subprocess
import tempfile
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

import adbc_driver_flightsql.dbapi as flightsql
import psycopg
import pyarrow
import pyarrow.dataset

import workload
from clients import GIVE_UP_S, connect, execute, plain_rows

FLIGHT_PORT = 6433
RESTORED = "127.0.0.1:5533"
BATCH_ROWS = 50  # Many batches or files to a load, so that a part of one would show.
COMMAND_GIVE_UP_S = 300  # A command sends many statements, and each may meet a fault.


class Refused(Exception):
    def __init__(self, text, sqlstate=None):
        super().__init__(text)
        self.sqlstate = sqlstate
        self.is_certain = sqlstate not in (None, "40003") or "nothing was loaded" in text


def column_names(table):
    return [column.split()[0] for column in workload.TABLES[table][0].split(",")]


class Flight:
    def __init__(self, address, password, is_transaction):
        options = {f"adbc.flight.sql.rpc.timeout_seconds.{call}": str(GIVE_UP_S) for call in ("fetch", "query", "update")}
        options["adbc.flight.sql.client_option.tls_skip_verify"] = "true"  # The nodes sign their own certificates.
        uri, login = f"grpc+tls://{address.split(':')[0]}:{FLIGHT_PORT}", {"username": "shardline", "password": password}
        self.connection = self.call(lambda: flightsql.connect(uri, db_kwargs=options | login, autocommit=not is_transaction))

    def call(self, action):
        try:
            return action()
        except (flightsql.Error, pyarrow.ArrowException, OSError) as error:
            found = re.search(r"SQLSTATE:? ([0-9A-Z]{5})", str(error))
            trailer = dict(getattr(error, "details", None) or []).get("sqlstate")
            raise Refused(str(error), trailer.decode() if trailer else found and found[1]) from error

    def execute(self, statement):
        self.call(lambda: self.run(statement))

    def run(self, statement):
        count = -1
        with self.connection.cursor() as cursor:
            if "sent" in statement:
                table = pyarrow.table(list(zip(*statement["sent"])), names=column_names(statement["table"]))
                count = cursor.adbc_ingest(statement["table"], table.to_reader(BATCH_ROWS), mode="append")
            elif "query" in statement:
                statement["rows"] = plain_rows(cursor.execute(statement["sql"]).fetchall())
            elif statement["sql"] == "COMMIT":
                # The driver's commit() also begins the next transaction, whose error would pass for this one's.
                self.connection.adbc_connection.set_autocommit(True)
            elif statement["sql"] == "ROLLBACK":
                self.connection.rollback()
        statement["count"] = count

    def close(self):
        with suppress(Refused):
            self.call(self.connection.close)


class Command:
    def __init__(self, address, binary):
        self.dsn, self.binary = f"postgresql://shardline@{address}/shardline", binary
        self.directory = tempfile.TemporaryDirectory()
        self.path, self.restored = Path(self.directory.name), None

    def execute(self, statement):
        if "sent" in statement:
            rows = statement["sent"] + ([("no number",) * 4] if statement.get("has_bad_row") else [])
            for i in range(0, len(rows), BATCH_ROWS):
                with open(self.path / f"{i:06}.csv", "w") as file:
                    csv.writer(file).writerows([column_names(statement["table"]), *rows[i : i + BATCH_ROWS]])
            self.run(statement, "load", statement["table"], self.path)
            statement["count"] = len(statement["sent"])
        elif statement.get("is_restored"):
            self.ask_restored(statement)
        else:
            self.run(statement, "backup", self.path / "backup")
            statement["count"], statement["rows"] = -1, self.census()

    def ask_restored(self, statement):
        """Asks a new cluster of one node, into which the backup is restored first."""
        try:
            if not self.restored:
                command = [self.binary, "node", "--init", "--data", self.path / "node", "--memory", "512MiB", "--threads", "2"]
                self.restored = subprocess.Popen([*command, "--sql", RESTORED, "--listen", "7533"], stderr=subprocess.DEVNULL)
                for _ in range(600):
                    with suppress(psycopg.Error), connect(RESTORED):
                        break
                    time.sleep(0.1)
                self.dsn = f"postgresql://shardline@{RESTORED}/shardline"
                self.run(statement, "restore", self.path / "backup")
            with connect(RESTORED, 30) as connection:
                execute(connection, statement)
        except psycopg.Error as error:
            raise Refused(str(error), error.sqlstate) from error

    def run(self, statement, *words):
        try:
            command = [self.binary, *words, "--dsn", self.dsn]
            done = subprocess.run(command, capture_output=True, text=True, timeout=COMMAND_GIVE_UP_S)
        except subprocess.TimeoutExpired as error:
            statement["gave_up"] = True
            raise Refused(str(error)) from error
        if done.returncode:
            found = re.search(r"\b(\d[0-9A-Z]\w\d\d|XX00\d)\)", done.stderr)
            raise Refused(done.stderr[-400:], found and found[1])

    def census(self):
        """The query of that name, over the backup's files."""
        totals = defaultdict(lambda: [0, 0])
        for number, table in enumerate(["orders", "items", "payments", "notes"], 1):
            files = [str(path) for path in self.path.rglob("*.parquet") if path.parent.name.split("-")[-1] == table]
            columns = ["stream", "order_id", column_names(table)[-1]]
            for batch in pyarrow.dataset.dataset(files).to_batches(columns=columns) if files else []:
                for stream, order_id, value in zip(*batch.to_pydict().values()):
                    totals[stream, number][0] += 1
                    totals[stream, number][1] += order_id % 9973 * value
        return [[*key, *total] for key, total in totals.items()]

    def close(self):
        if self.restored:
            self.restored.kill()
            self.restored.wait()
        self.directory.cleanup()
