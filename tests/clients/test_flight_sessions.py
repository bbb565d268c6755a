"""Whose session a Flight call gets, and what it is told of a commit."""

import base64
import contextlib
import os
import re
import select
import signal
import socket
import threading
import time
from pathlib import Path

import adbc_driver_flightsql.dbapi as flightsql
import grpc
import hpack
import psycopg
import pyarrow as pa
import pyarrow.flight
import pytest
from adbc_driver_manager import Error
from flight_tools import credentials, eventually
from test_flight import SERVICE, Raw, descriptor, field, messages

BASIC = "adbc.flight.sql.authorization_header"
COMMIT, ROLLBACK = b"\x10\x01", b"\x10\x02"
# How the message of a DoGet starts: gRPC's prefix, and the tag and length of a ticket.
TICKET = b"\0\0\0\0\x0b\x0a\x09"
# The frame with which HTTP/2 cancels a call.
RESET = re.compile(rb"\0\0\x04\x03\0....\0\0\0\x08", re.DOTALL)
# The head of a ping, and the setting that turns pushes off.
PING, NO_PUSHES = b"\0\0\x08\x06\0\0\0\0\0", b"\0\x02\0\0\0\0"
# The type of a frame of headers or trailers.
HEADERS = 1

pytestmark = pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")


@pytest.fixture(scope="module")
def cluster(start_cluster):
    return start_cluster("--memory", "128MiB", "--threads", "2", "--grace", "60", nodes=1)


@pytest.fixture
def ids(cluster):
    """Makes the table t, and reads it on a new connection each time."""

    def read():
        with psycopg.connect(cluster.dsn) as connection:
            return [id for id, in connection.execute("SELECT id FROM t ORDER BY id")]

    with psycopg.connect(cluster.dsn) as connection:
        connection.execute("DROP TABLE IF EXISTS t; CREATE TABLE t (id bigint)")
    return read


def basic(cluster):
    return "Basic " + base64.b64encode(":".join(credentials(cluster.nodes[0]).values()).encode()).decode()


def adbc(cluster, autocommit, login=None):
    login = login or credentials(cluster.nodes[0])
    return flightsql.connect(f"grpc://{cluster.nodes[0]['flight']}", db_kwargs=login, autocommit=autocommit)


def state(call, *arguments):
    try:
        call(*arguments)
    except grpc.RpcError as error:
        return dict(error.trailing_metadata()).get("sqlstate", error.code())


class Client:
    """On a connection that others may share. Unless it logs in, it sends its password with each call.
    One that `renews` takes the tokens in trailers, as the ADBC driver does."""

    def __init__(self, cluster, channel, logs_in=True, renews=False):
        self.channel, self.headers, self.renews = channel, [("authorization", basic(cluster))], renews
        if logs_in:
            self.take_token(channel.stream_stream(SERVICE + "Handshake")(iter([b""]), metadata=self.headers))

    def take_token(self, call):
        list(call)
        self.headers = [("authorization", dict(call.initial_metadata())["authorization"])]

    def read(self, call):
        replies = list(call)
        if self.renews and (token := dict(call.trailing_metadata()).get("authorization")):
            self.headers = [("authorization", token)]
        return replies

    def update(self, text, transaction=None):
        body = field(1, text.encode()) + (field(2, transaction) if transaction else b"")
        request = field(1, descriptor(b"CommandStatementUpdate", body))
        list(call := self.channel.stream_stream(SERVICE + "DoPut")(iter([request]), metadata=self.headers))
        return call

    def act(self, name, body=b"", timeout=None):
        request = field(1, b"type.googleapis.com/arrow.flight.protocol.sql.Action" + name + b"Request") + field(2, body)
        action = self.channel.unary_stream(SERVICE + "DoAction")
        return self.read(action(field(1, name) + field(2, request), metadata=self.headers, timeout=timeout))

    def begin(self):
        return self.act(b"BeginTransaction")[0][-8:]

    def end(self, transaction, how):
        self.act(b"EndTransaction", field(1, transaction) + how)

    def ticket(self, text):
        request = descriptor(b"CommandStatementQuery", field(1, text.encode()))
        info = self.channel.unary_unary(SERVICE + "GetFlightInfo")(request, metadata=self.headers)
        return pa.flight.FlightInfo.deserialize(info).endpoints[0].ticket.serialize()

    def fetch(self, ticket):
        return self.read(self.channel.unary_stream(SERVICE + "DoGet")(ticket, metadata=self.headers))


def test_logins_on_one_connection_have_their_own_sessions_and_handles(cluster, ids):
    channel = Raw.channel_to(cluster)
    one, other = Client(cluster, channel), Client(cluster, channel)
    transaction, ticket = one.begin(), one.ticket("SELECT 1")
    one.update("INSERT INTO t VALUES (1); SET search_path = nowhere")
    other.update("INSERT INTO t VALUES (2)")
    other.begin(), other.ticket("SELECT 2")
    assert (state(other.end, transaction, COMMIT), state(other.fetch, ticket)) == ("40003", "34000")
    one.end(transaction, ROLLBACK)
    assert ids() == [2]


def test_an_admin_finds_and_ends_a_session_that_is_idle_in_a_transaction(cluster, ids):
    channel = Raw.channel_to(cluster)
    idle, other = Client(cluster, channel), Client(cluster, channel)
    transaction = idle.begin()
    idle.update("INSERT INTO t VALUES (71)", transaction)
    row = "FROM pg_stat_activity WHERE query = 'INSERT INTO t VALUES (71)'"
    with psycopg.connect(cluster.dsn, autocommit=True) as admin:
        assert admin.execute(f"SELECT state {row}").fetchall() == [("idle in transaction",)]
        assert admin.execute(f"SELECT pg_terminate_backend(pid) {row}").fetchall() == [(True,)]
        assert state(idle.update, "INSERT INTO t VALUES (72)") == "28P01"
        assert state(idle.end, transaction, COMMIT) == "40003"
        eventually(lambda: not admin.execute(f"SELECT state {row}").fetchall())
    other.update("INSERT INTO t VALUES (73)")
    assert ids() == [73]


def test_an_admin_cancels_a_statement_and_its_session_goes_on(cluster, ids):
    client, text, outcome = Client(cluster, Raw.channel_to(cluster)), "SELECT sum(g % 7) FROM generate_series(1, 9000000000000) g", []
    sleeper = threading.Thread(target=lambda: outcome.append(state(client.ticket, text)))
    sleeper.start()
    with psycopg.connect(cluster.dsn, autocommit=True) as admin:
        cancel = f"SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE query = '{text}'"
        eventually(lambda: admin.execute(cancel).fetchall())
    sleeper.join()
    client.update("INSERT INTO t VALUES (1)")
    assert (outcome, ids()) == (["57014"], [1])


def test_a_transaction_that_has_done_something_may_be_idle_only_for_its_timeout(cluster, ids):
    channel = Raw.channel_to(cluster)
    fresh, used = Client(cluster, channel), Client(cluster, channel)
    fresh.update("SET idle_in_transaction_session_timeout = 1")
    untouched, transaction = fresh.begin(), used.begin()
    text = "INSERT INTO t VALUES (74); SET idle_in_transaction_session_timeout = 500"
    used.update(text, transaction)
    with psycopg.connect(cluster.dsn, autocommit=True) as admin:
        listed = "SELECT FROM pg_stat_activity WHERE query LIKE 'SET idle_in_transaction_session_timeout = 500%'"
        eventually(lambda: not admin.execute(listed).fetchall())
    assert state(used.update, "INSERT INTO t VALUES (75)", transaction) == "28P01"
    fresh.end(untouched, COMMIT)
    assert ids() == []


def test_calls_without_a_token_share_no_transaction_and_no_settings(cluster, ids):
    channel = Raw.channel_to(cluster)
    one, other = Client(cluster, channel, logs_in=False), Client(cluster, channel, logs_in=False)
    assert state(one.update, "SET search_path = nowhere") == "55000"
    transaction = one.begin()
    one.update("INSERT INTO t VALUES (1)", transaction)
    assert state(other.update, "INSERT INTO t VALUES (2)") == "55000"
    one.end(transaction, COMMIT)

    # Whoever presents the token has the session to themselves.
    one.take_token(one.update("INSERT INTO t VALUES (3)"))
    transaction = one.begin()
    other.update("INSERT INTO t VALUES (4)")
    one.end(transaction, ROLLBACK)
    assert ids() == [1, 3, 4]


def test_a_driver_without_a_handshake_is_told_that_a_restart_ended_its_session(cluster, ids):
    connection = adbc(cluster, autocommit=False, login={BASIC: basic(cluster)})
    cursor = connection.cursor()
    cursor.adbc_ingest("t", pa.table({"id": [1]}), mode="append")
    os.kill(cluster.nodes[0]["pid"], signal.SIGKILL)
    cluster.launcher("restart", "--node", "n1")

    def is_told():
        with pytest.raises(Error) as refusal:
            cursor.adbc_ingest("t", pa.table({"id": [2]}), mode="append")
        return "28P01" in str(refusal.value)

    # Until gRPC has connected again, the error is its own.
    eventually(is_told)
    assert ids() == []


def test_a_text_of_several_statements_does_not_append_to_iceberg(cluster, tmp_path):
    with adbc(cluster, autocommit=True) as connection, connection.cursor() as cursor:
        cursor.execute(f"CREATE LOCATION appended URL '{tmp_path}'")
        cursor.fetchall()
        append = f"COPY (SELECT 1 AS id) TO '{tmp_path}/t' (FORMAT iceberg)"
        with pytest.raises(Error, match="transaction"):
            cursor.execute(f"{append}; SELECT 1 / 0")
        cursor.execute(append)
        cursor.fetchall()
        cursor.execute(f"SELECT count(*) FROM read_iceberg('{tmp_path}/t')")
        assert cursor.fetchall() == [(1,)]


def test_a_commit_that_is_repeated_gets_its_first_outcome(cluster, ids):
    client, other = (Client(cluster, Raw.channel_to(cluster)) for _ in range(2))
    client.update("INSERT INTO t VALUES (1)", transaction := client.begin())
    assert [state(client.end, transaction, how) for how in (COMMIT, COMMIT, ROLLBACK)] == [None, None, "55000"]
    client.update("DELETE FROM t", transaction := client.begin())
    other.update("UPDATE t SET id = 2")
    assert [state(client.end, transaction, how) for how in (COMMIT, COMMIT, ROLLBACK)] == ["40001", "40001", None]
    assert ids() == [2]


def test_a_restart_does_not_deny_a_commit(cluster, ids):
    client = Client(cluster, Raw.channel_to(cluster))
    client.update("INSERT INTO t VALUES (1)", transaction := client.begin())
    client.end(transaction, COMMIT)
    os.kill(cluster.nodes[0]["pid"], signal.SIGKILL)
    cluster.launcher("restart", "--node", "n1")
    client.channel = Raw.channel_to(cluster)
    # One client sends its commit again, and a driver goes on with the second half of its own.
    assert (state(client.end, transaction, COMMIT), state(client.begin)) == ("40003", "40003")
    assert (state(client.end, transaction, ROLLBACK), state(client.update, "SELECT 1")) == ("28P01", "28P01")
    assert ids() == [1]


def test_a_new_session_does_not_deny_the_commit_of_a_client_without_a_token(cluster, ids):
    client = Client(cluster, Raw.channel_to(cluster), logs_in=False)
    client.update("INSERT INTO t VALUES (1)", transaction := client.begin())
    client.end(transaction, COMMIT)
    os.kill(cluster.nodes[0]["pid"], signal.SIGKILL)
    cluster.launcher("restart", "--node", "n1")
    client.channel = Raw.channel_to(cluster)
    assert state(client.end, transaction, COMMIT) == "40003"
    assert ids() == [1]


def test_no_session_denies_a_commit_that_it_cannot_know_of(cluster, ids):
    client = Client(cluster, Raw.channel_to(cluster))
    for id in (1, 2):
        client.update(f"INSERT INTO t VALUES ({id})", transaction := client.begin())
        client.end(transaction, COMMIT)
        first = transaction if id == 1 else first
    client.end(undone := client.begin(), ROLLBACK)
    assert (state(client.end, first, COMMIT), state(client.end, undone, COMMIT)) == ("40003", "55000")
    assert state(Client(cluster, client.channel).end, transaction, COMMIT) == "40003"
    assert ids() == [1, 2]


def test_an_ingest_does_not_commit_by_itself_when_the_reply_to_a_commit_may_be_lost(cluster, ids):
    client, later = Client(cluster, Raw.channel_to(cluster)), Raw(cluster)
    client.end(client.begin(), COMMIT)
    client.channel.close()
    later.headers = client.headers
    assert later.ingest(messages(pa.table({"id": [1]}))) == "55000"

    # The node cannot know whether its reply came before the client's timeout.
    client = Client(cluster, later.channel)
    later.headers = client.headers
    client.act(b"EndTransaction", field(1, client.begin()) + COMMIT, timeout=10)
    time.sleep(6)
    assert state(client.update, "SELECT 1", b"a transaction that has ended") == "55000"
    assert later.ingest(messages(pa.table({"id": [2]}))) == "55000"
    client.end(client.begin(), COMMIT)
    assert later.ingest(messages(pa.table({"id": [3]}))) is None
    assert ids() == [3]


def test_an_empty_batch_of_parameters_does_not_write_the_last_ones_again(cluster, ids):
    with adbc(cluster, autocommit=True) as connection, connection.cursor() as cursor:
        cursor.execute("INSERT INTO t VALUES ($1)", [1])
        with pytest.raises(Error, match="42P02"):
            cursor.execute("INSERT INTO t VALUES ($1)", pa.record_batch({"id": pa.array([], pa.int64())}))
    assert ids() == [1]


@pytest.mark.parametrize(
    "text, saved", [("INSERT INTO t VALUES ($1); SELECT count(*) FROM t", [1]), ("SELECT $1 + 1", [])]
)
def test_an_empty_batch_of_parameters_does_not_use_the_last_ones_for_a_text_that_gives_rows(cluster, ids, text, saved):
    with adbc(cluster, autocommit=True) as connection, connection.cursor() as cursor:
        cursor.execute(text, [1]).fetchall()
        with pytest.raises(Error, match="42P02"):
            cursor.execute(text, pa.record_batch({"id": pa.array([], pa.int64())}))
    assert ids() == saved


@pytest.mark.xfail(raises=AssertionError, reason="a known bug: the driver sends its last parameters again")
def test_an_empty_list_of_parameters_does_not_write_the_last_ones_again(cluster, ids):
    with adbc(cluster, autocommit=True) as connection, connection.cursor() as cursor:
        cursor.execute("INSERT INTO t VALUES ($1)", [1])
        with contextlib.suppress(Error):
            cursor.execute("INSERT INTO t VALUES ($1)", [])
    assert ids() == [1]


def test_an_answer_that_cannot_be_kept_or_fetched_does_not_deny_a_commit(cluster, ids):
    client = Client(cluster, Raw.channel_to(cluster))
    wrote, read = client.ticket("INSERT INTO t VALUES (0); SELECT 1"), client.ticket("SELECT 1")
    client.fetch(wrote), client.fetch(read)
    assert (state(client.fetch, wrote), state(client.fetch, read)) == ("40003", "34000")
    stranger = Client(cluster, Raw.channel_to(cluster), logs_in=False)
    stranger.headers = [("authorization", "Bearer 0.0")]
    assert (state(stranger.fetch, wrote), state(stranger.fetch, read)) == ("40003", "28P01")

    wide, saved = ", ".join(f"1 AS c{at}" for at in range(1000)), [0]
    with psycopg.connect(cluster.dsn, autocommit=True) as hoarder:
        for step in range(1, 200):
            hoarder.pgconn.prepare(b"s%d" % step, b"SELECT 1 -- " + b"x" * 100_000)
            outcome = state(lambda: client.fetch(client.ticket(f"INSERT INTO t VALUES ({step}); SELECT {wide}")))
            assert outcome in (None, "53200")
            saved += [step] * (outcome is None)
        hoarder.execute("DEALLOCATE ALL")
    assert ids() == saved and len(saved) < 200


def test_a_commit_on_a_stopping_node_succeeds(cluster, ids):
    connection, keeper = adbc(cluster, autocommit=False), Client(cluster, Raw.channel_to(cluster))
    cursor = connection.cursor()
    cursor.adbc_ingest("t", pa.table({"id": [1]}), mode="append")
    # Its transaction keeps the node from ending between the driver's two calls.
    kept, log = keeper.begin(), Path(cluster.nodes[0]["log"])
    stops = log.read_text().count(" stopping")
    os.kill(cluster.nodes[0]["pid"], signal.SIGTERM)
    try:
        eventually(lambda: log.read_text().count(" stopping") > stops and state(Client(cluster, keeper.channel).update, "SELECT 1"))
        connection.commit()
        with pytest.raises(Error, match="57P01"):
            cursor.adbc_ingest("t", pa.table({"id": [2]}), mode="append")
    finally:
        keeper.end(kept, ROLLBACK)
        cluster.launcher("restart", "--node", "n1")
    assert ids() == [1]


def test_a_stopping_node_waits_for_the_second_half_of_a_slow_drivers_commit(cluster, ids):
    client, log = Client(cluster, Raw.channel_to(cluster)), Path(cluster.nodes[0]["log"])
    client.update("INSERT INTO t VALUES (1)", transaction := client.begin())
    stops = log.read_text().count(" stopping")
    os.kill(cluster.nodes[0]["pid"], signal.SIGTERM)
    try:
        eventually(lambda: log.read_text().count(" stopping") > stops)
        client.end(transaction, COMMIT)
        time.sleep(1)
        assert state(client.begin) is None
    finally:
        cluster.launcher("restart", "--node", "n1")
    assert ids() == [1]


def test_an_ingest_whose_source_fails_frees_its_session(cluster, ids):
    def batches():
        for _ in range(3):
            yield pa.record_batch({"id": range(10_000)})
        raise OSError("the source broke")

    with adbc(cluster, autocommit=False) as connection, connection.cursor() as cursor:
        with pytest.raises(Error):
            source = pa.RecordBatchReader.from_batches(pa.schema({"id": pa.int64()}), batches())
            cursor.adbc_ingest("t", source, mode="append")
        connection.rollback()
        with connection.cursor() as other:
            other.adbc_ingest("t", pa.table({"id": [1]}), mode="append")
        connection.commit()
    assert ids() == [1]


def test_a_canceled_ingest_says_so_while_its_client_sends_nothing(cluster, ids):
    over = threading.Event()

    def parts():
        yield from messages(pa.table({"id": [1]}))
        over.wait()

    listed = "SELECT id FROM shardline.queries WHERE state = 'running' AND query LIKE 'COPY%'"
    with psycopg.connect(cluster.dsn, autocommit=True) as admin:
        client = Raw(cluster)
        call = client.start_ingest(parts(), 60)
        try:
            eventually(lambda: admin.execute(listed).fetchone())
            admin.execute(f"CANCEL QUERY {admin.execute(listed).fetchone()[0]}")
            assert dict(call.trailing_metadata()).get("sqlstate") == "57014"
        finally:
            over.set()
    assert ids() == []


def test_a_commit_that_must_wait_for_copies_is_not_canceled_with_the_call_before_it(start_cluster):
    cluster = start_cluster("--memory", "128MiB", "--threads", "2")
    with psycopg.connect(cluster.dsn, autocommit=True) as other, adbc(cluster, autocommit=False) as connection:
        other.execute("CREATE TABLE t (id bigint)")
        with connection.cursor() as cursor:
            cursor.execute("INSERT INTO t SELECT n FROM generate_series(1, 1000) n").fetchall()
        os.kill(cluster.nodes[2]["pid"], signal.SIGKILL)
        cluster.launcher("restart", "--node", "n3")
        with psycopg.connect(cluster.nodes[2]["dsn"]) as restarted:
            restarted.execute("SELECT count(*) FROM t")
        eventually(lambda: other.execute("SELECT bool_and(state = 'ready') FROM shardline.shards").fetchone()[0])
        connection.commit()
        assert other.execute("SELECT count(*) FROM t").fetchone() == (1000,)


class Tokens:
    """Reads one direction of an HTTP/2 connection. `last` is the latest `authorization` that has passed."""

    def __init__(self):
        self.unread, self.decoder, self.last = b"", hpack.Decoder(), None

    def read(self, data):
        self.unread += data
        while len(self.unread) >= (end := 9 + int.from_bytes(self.unread[:3], "big")):
            frame, self.unread = self.unread[:end], self.unread[end:]
            if frame[3] == HEADERS:
                self.last = dict(self.decoder.decode(frame[9:])).get("authorization", self.last)


class Proxy:
    """Passes all on, but for one fault when the client sends the bytes in `fault`: the connection breaks, or the node
    hears of the call only after it has been reset, or the client hears no reply until `mend`, or the connection breaks
    in the place of the reply. With `half` and `late` it breaks for the client alone, and the node gets the call at once,
    or at `mend`. `slow` is `mute` with a call that takes 8 seconds to arrive. `hide` is `mute` without the client's
    reset, as behind a proxy that ends HTTP/2 itself and has had the whole reply.

    One that is `like_nginx` sends its own settings, and closes a connection on which the node sends a ping."""

    def __init__(self, cluster, like_nginx=False):
        host, port = cluster.nodes[0]["flight"].split(":")
        self.node, self.login, self.fault = (host, int(port)), credentials(cluster.nodes[0]), None
        self.clients, self.answered, self.like_nginx = [], threading.Event(), like_nginx
        self.listener, self.mended = socket.create_server(("127.0.0.1", 0)), threading.Event()
        threading.Thread(target=self.accept, daemon=True).start()

    def connect(self, autocommit=False, **timeouts):
        options = {f"adbc.flight.sql.rpc.timeout_seconds.{kind}": str(seconds) for kind, seconds in timeouts.items()}
        url = f"grpc://127.0.0.1:{self.listener.getsockname()[1]}"
        return flightsql.connect(url, db_kwargs=self.login | options, autocommit=autocommit)

    def channel(self, *options):
        options = [("grpc.use_local_subchannel_pool", 1), ("grpc.enable_http_proxy", 0), *options]
        return grpc.insecure_channel(f"127.0.0.1:{self.listener.getsockname()[1]}", options)

    def mend(self):
        self.mended.set()

    def cut(self):
        while self.clients:
            with contextlib.suppress(OSError):
                self.clients.pop().shutdown(socket.SHUT_RDWR)

    def accept(self):
        while True:
            threading.Thread(target=self.serve, args=(self.listener.accept()[0],), daemon=True).start()

    def strand(self, client, node, data, is_late):
        while select.select([client], [], [], 2)[0] and (more := client.recv(1 << 16)):
            data += more
        if is_late:
            client.close()
            self.mended.wait()
        node.sendall(data)
        # Until the node has answered, which it does with a frame of headers.
        frames = node.makefile("rb")
        while (head := frames.read(9)) and head[3] != 1:
            frames.read(int.from_bytes(head[:3], "big"))
        client.close()
        self.answered.set()
        frames.read()

    def serve(self, client):
        with contextlib.suppress(OSError), client, socket.create_connection(self.node) as node:
            self.clients.append(client)
            is_mute, kind = False, None
            presented, given = self.presented, self.given = Tokens(), Tokens()
            if self.like_nginx:
                preface, head = client.recv(24, socket.MSG_WAITALL), client.recv(9, socket.MSG_WAITALL)
                if length := int.from_bytes(head[:3], "big"):
                    client.recv(length, socket.MSG_WAITALL)
                node.sendall(preface + len(NO_PUSHES).to_bytes(3, "big") + head[3:] + NO_PUSHES)
            while True:
                heard = [client] if is_mute and not self.mended.is_set() else [client, node]
                for sender in select.select(heard, [], [], 0.05)[0]:
                    if not (data := sender.recv(1 << 16)):
                        return
                    if self.like_nginx and sender is node and PING in data:
                        return
                    if self.like_nginx:
                        (presented if sender is client else given).read(data)
                    if sender is client and self.fault and self.fault[1] in data:
                        (kind, _), self.fault = self.fault, None
                        if kind == "break":
                            return
                        if kind == "lose":
                            node.sendall(data)
                            time.sleep(2)
                            return
                        if kind in ("half", "late"):
                            return self.strand(client, node, data, kind == "late")
                        is_mute = kind in ("mute", "slow", "hide")
                        if kind == "slow":
                            time.sleep(8)
                        if kind == "delay":
                            self.mended.wait()
                            with contextlib.suppress(BlockingIOError):
                                data += client.recv(1 << 16, socket.MSG_DONTWAIT)
                    if kind == "hide" and sender is client:
                        data = RESET.sub(b"", data)
                    (node if sender is client else client).sendall(data)


def write_without_a_commit(connection, may_have_begun=False):
    """Any of it may be refused. A delayed call `may_have_begun` a transaction before its reset arrived."""

    def is_connected():
        try:
            return connection.cursor().execute("SELECT 1").fetchall()
        except Error as error:
            return "25P02" in str(error) or may_have_begun and "the reply that began the open transaction" in str(error)

    eventually(is_connected)
    with contextlib.suppress(Error):
        connection.cursor().execute("INSERT INTO t VALUES (1)")
    with contextlib.suppress(Error):
        connection.cursor().adbc_ingest("t", pa.table({"id": [2]}), mode="append")


@pytest.mark.parametrize("end", ["commit", "rollback"])
@pytest.mark.parametrize("fault", ["break", "delay"])
def test_no_write_commits_by_itself_when_the_next_transaction_could_not_begin(cluster, ids, end, fault):
    proxy = Proxy(cluster)
    connection = proxy.connect(update=15)
    proxy.fault = (fault, b"BeginTransaction")
    with pytest.raises(Error):
        getattr(connection, end)()
    proxy.mend()
    write_without_a_commit(connection, may_have_begun=fault == "delay")
    assert ids() == []


WRITES = {
    b"CommandPreparedStatementQuery": lambda cursor: cursor.execute("INSERT INTO t VALUES (1)").fetchall(),
    b"CommandPreparedStatementUpdate": lambda cursor: cursor.executemany("INSERT INTO t VALUES ($1)", [[1]]),
    b"CommandStatementIngest": lambda cursor: cursor.adbc_ingest("t", pa.table({"id": [1]}), mode="append"),
}


def count_acknowledged_writes(connection):
    count = 0
    for write in WRITES.values():
        with contextlib.suppress(Error), connection.cursor() as cursor:
            write(cursor)
            count += 1
    return count


@pytest.mark.parametrize(
    "fault, like_nginx", [("mute", False), ("slow", False), ("half", False), ("hide", False), ("half", True)]
)
def test_no_write_joins_a_transaction_whose_beginning_was_not_heard(cluster, ids, fault, like_nginx):
    proxy = Proxy(cluster, like_nginx)
    connection = proxy.connect() if fault == "half" else proxy.connect(update=10)
    proxy.fault = (fault, b"BeginTransaction")
    with pytest.raises(Error):
        connection.commit()
    proxy.mend()
    connection.adbc_connection.set_autocommit(True)
    assert count_acknowledged_writes(connection) == len(ids())


@pytest.mark.parametrize("like_nginx", [False, True])
@pytest.mark.parametrize("command", WRITES)
def test_a_write_that_was_held_up_does_not_join_the_next_transaction(cluster, ids, command, like_nginx):
    """If the traffic shows that the driver has dropped its new token, the second write must be refused too.
    Then neither may be saved, and the run does not count."""
    for _ in range(5):
        proxy = Proxy(cluster, like_nginx)
        connection = proxy.connect()
        cursor = connection.cursor()
        proxy.fault = ("late", command)
        with pytest.raises(Error):
            WRITES[command](cursor)
        connection.rollback()
        newest, is_void = proxy.given.last, False
        try:
            WRITES[command](cursor)
        except Error as error:
            is_void = "cannot tell which transaction" in str(error) and proxy.presented.last != newest
            assert is_void
        proxy.mend()
        proxy.answered.wait()
        connection.commit()
        assert ids() == ([] if is_void else [1])
        if not is_void:
            return
    pytest.fail("the driver takes no new tokens")


@pytest.mark.parametrize("end", [COMMIT, ROLLBACK])
def test_no_write_commits_by_itself_when_a_proxy_may_have_lost_the_next_beginning(cluster, ids, end):
    client = Client(cluster, Proxy(cluster, like_nginx=True).channel(), renews=True)
    client.end(client.begin(), end)
    client.update("SELECT 1")
    assert state(client.update, "INSERT INTO t VALUES (1)") == "55000"
    assert ids() == []


@pytest.mark.parametrize("like_nginx", [False, True])
def test_a_client_that_keeps_its_first_token_must_name_its_transaction_on_other_connections(cluster, ids, like_nginx):
    proxy = Proxy(cluster, like_nginx)
    client = Client(cluster, earlier := proxy.channel())
    # A proxy may send a write that was held up on the very connection of the calls that overtook it.
    client.channel = later = earlier if like_nginx else proxy.channel()
    client.end(client.begin(), ROLLBACK)
    client.channel = earlier
    assert state(client.update, "INSERT INTO t VALUES (1)") == "55000"
    client.channel = later
    client.update("INSERT INTO t VALUES (2)", transaction := client.begin())
    client.channel = earlier
    assert state(client.update, "INSERT INTO t VALUES (3)") == "55000"
    client.end(transaction, COMMIT)
    assert ids() == [2]


@pytest.mark.parametrize("autocommit", [True, False])
def test_a_driver_may_write_behind_a_proxy_that_takes_no_pings(cluster, ids, autocommit):
    """All writes must succeed on one connection. The driver drops one new token in a hundred, and the node must then
    refuse its write. So a run is void if the traffic shows that, and for no other reason."""
    for _ in range(5):
        proxy, expected = Proxy(cluster, like_nginx=True), ids()
        with proxy.connect(autocommit) as connection, connection.cursor() as cursor:
            try:
                for write in WRITES.values():
                    newest = proxy.given.last
                    write(cursor)
                    if not autocommit:
                        connection.commit()
                    expected.append(1)
                is_void = False
            except Error as error:
                is_void = "cannot tell which transaction" in str(error) and proxy.presented.last != newest
                assert is_void
        assert ids() == expected
        if not is_void:
            return
    pytest.fail("the driver takes no new tokens")


def test_a_proxy_may_spread_the_calls_of_a_driver_over_its_connections(cluster, ids):
    proxy = Proxy(cluster, like_nginx=True)
    earlier, later = (proxy.channel(("grpc.primary_user_agent", "ADBC Flight SQL Driver")) for _ in range(2))
    client = Client(cluster, earlier, renews=True)
    # As it connects, the driver asks whether there are transactions.
    question = descriptor(b"CommandGetSqlInfo", field(1, bytes([8])))
    info = earlier.unary_unary(SERVICE + "GetFlightInfo")(question, metadata=client.headers)
    client.fetch(pa.flight.FlightInfo.deserialize(info).endpoints[0].ticket.serialize())
    client.channel = later
    client.update("INSERT INTO t VALUES (1)")
    transaction = client.begin()
    client.channel = earlier
    client.update("INSERT INTO t VALUES (2)")
    assert ids() == [1]
    client.end(transaction, COMMIT)
    assert ids() == [1, 2]


@pytest.mark.filterwarnings("ignore:Cannot disable autocommit")
def test_no_write_commits_by_itself_after_a_fault_while_the_driver_connects_to_a_proxy(cluster, ids):
    proxy = Proxy(cluster, like_nginx=True)
    proxy.fault = ("break", TICKET)
    write_without_a_commit(proxy.connect())
    assert ids() == []


@pytest.mark.parametrize("timeouts", [{}, {"update": 100}])
def test_a_driver_may_write_at_once_in_each_of_many_transactions(cluster, ids, timeouts):
    with Proxy(cluster).connect(**timeouts) as connection, connection.cursor() as cursor:
        for write in [*WRITES.values()] * 10:
            for _ in range(10):
                connection.rollback()
            write(cursor)
            connection.commit()
    assert ids() == [1] * 30


@pytest.mark.filterwarnings("ignore:Cannot disable autocommit")
@pytest.mark.parametrize(
    "fault",
    [
        ("break", b"CommandGetSqlInfo"),
        ("delay", b"CommandGetSqlInfo"),
        ("mute", b"CommandGetSqlInfo"),
        ("break", TICKET),
        ("lose", TICKET),
        ("mute", TICKET),
    ],
)
def test_no_write_commits_by_itself_after_a_fault_while_the_driver_connects(cluster, ids, fault):
    proxy = Proxy(cluster)
    proxy.fault = fault
    connection = proxy.connect(query=5, fetch=5)
    proxy.mend()
    write_without_a_commit(connection)
    assert ids() == []


@pytest.mark.parametrize("has_handshake", [True, False])
def test_a_driver_that_chooses_autocommit_may_write(cluster, ids, has_handshake):
    login = None if has_handshake else {BASIC: basic(cluster)}
    with adbc(cluster, autocommit=True, login=login) as connection, connection.cursor() as cursor:
        cursor.execute("INSERT INTO t VALUES (1)")
    with adbc(cluster, autocommit=False, login=login) as connection, connection.cursor() as cursor:
        connection.adbc_connection.set_autocommit(True)
        cursor.adbc_ingest("t", pa.table({"id": [2]}), mode="append")
    assert ids() == [1, 2]


def test_a_driver_in_autocommit_may_write_after_its_unused_connection_was_closed(cluster, ids):
    def may_write_after(seconds):
        proxy = Proxy(cluster)
        connection = proxy.connect(autocommit=True)
        time.sleep(seconds)
        proxy.cut()
        write_without_a_commit(connection)
        return ids() == [1, 2]

    # The node must have had the time to learn that its answer arrived.
    assert any(may_write_after(seconds) for seconds in (1, 4, 30))


@pytest.mark.filterwarnings("ignore:Cannot disable autocommit")
def test_a_driver_that_may_not_write_may_explain(cluster, ids):
    proxy = Proxy(cluster)
    proxy.fault = ("break", TICKET)
    connection = proxy.connect()
    write_without_a_commit(connection)
    assert connection.cursor().execute("EXPLAIN INSERT INTO t VALUES (1)").fetchall()
    with pytest.raises(Error, match="55000"):
        connection.cursor().execute("EXPLAIN ANALYZE INSERT INTO t VALUES (1)")
    assert ids() == []


@pytest.mark.xfail(raises=AssertionError, reason="a known bug: gRPC makes the error up, whatever the node has done")
def test_a_write_that_times_out_in_its_client_is_not_saved(cluster, ids):
    proxy = Proxy(cluster)
    cursor = proxy.connect(autocommit=True, update=5).cursor()
    cursor.adbc_statement.set_sql_query("INSERT INTO t VALUES (1)")
    proxy.fault = ("mute", b"INSERT")
    with pytest.raises(Error, match="TIMEOUT"):
        cursor.adbc_statement.execute_update()
    proxy.mend()
    assert ids() == []


@pytest.mark.filterwarnings("ignore:Cannot disable autocommit")
def test_no_write_commits_by_itself_after_a_proxy_has_lost_the_first_answer(cluster, ids):
    proxy = Proxy(cluster, like_nginx=True)
    proxy.fault = ("lose", TICKET)
    write_without_a_commit(proxy.connect())
    assert ids() == []


def test_an_unknown_database_is_refused_wherever_it_is_named(cluster, ids):
    login = credentials(cluster.nodes[0]) | {"adbc.flight.sql.rpc.call_header.database": "dev"}
    with pytest.raises(Error, match="3D000"):
        adbc(cluster, autocommit=True, login=login).cursor().execute("INSERT INTO t VALUES (1)")
    with adbc(cluster, autocommit=True) as connection, connection.cursor() as cursor:
        with pytest.raises(Error, match="3D000"):
            connection.adbc_current_catalog = "dev"
        with pytest.raises(Error, match="3D000"):
            cursor.adbc_ingest("t", pa.table({"id": [2]}), mode="append", catalog_name="dev")
        connection.adbc_current_catalog = "shardline"
        cursor.adbc_ingest("t", pa.table({"id": [3]}), mode="append", catalog_name="postgres")
    assert ids() == [3]


def test_a_temporary_view_goes_with_its_connection_and_the_session_is_told(cluster, ids):
    client = Client(cluster, Raw.channel_to(cluster))
    client.update("CREATE TEMP VIEW v AS TABLE t")
    client.channel.close()
    with psycopg.connect(cluster.dsn, autocommit=True) as admin:

        def is_dropped():
            with contextlib.suppress(psycopg.errors.DependentObjectsStillExist, psycopg.errors.SerializationFailure):
                return admin.execute("DROP TABLE t")

        eventually(is_dropped)
    client.channel = Raw.channel_to(cluster)
    assert state(client.ticket, "TABLE v") == "55000"
    client.update("DISCARD TEMP")
    assert state(client.ticket, "TABLE v") == "42P01"
