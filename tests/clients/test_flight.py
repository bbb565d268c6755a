"""The Flight SQL frontend: passwords, TLS, and clients that no driver would be."""

import base64
import contextlib
import random
import struct
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import adbc_driver_flightsql.dbapi as flightsql
import grpc
import psycopg
import pyarrow as pa
import pyarrow.flight
import pytest
from adbc_driver_manager import Error
from flight_tools import BUDGET, credentials, eventually, within_budget

SERVICE = "/arrow.flight.protocol.FlightService/"


@pytest.fixture(scope="module")
def cluster(start_cluster):
    return start_cluster("--memory", f"{BUDGET >> 20}MiB", "--threads", "2", nodes=1)


@pytest.fixture
def sql(cluster):
    with psycopg.connect(cluster.dsn, autocommit=True) as connection:
        connection.execute("DROP TABLE IF EXISTS t")
        yield lambda text: connection.execute(text)


def field(tag, value):
    """One field of a protobuf message, of bytes."""

    def varint(number):
        return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)

    return varint(tag << 3 | 2) + varint(len(value)) + value


def descriptor(name, body):
    return b"\x08\x02" + field(2, field(1, b"type.googleapis.com/arrow.flight.protocol.sql." + name) + field(2, body))


def messages(table, **options):
    """The header and the body of each of the table's IPC messages."""
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema, options=pa.ipc.IpcWriteOptions(**options)) as writer:
        writer.write(table)
    reader = pa.ipc.MessageReader.open_stream(sink.getvalue())
    return [(message.metadata.to_pybytes(), message.body.to_pybytes()) for message in reader]


class Raw:
    """A client with a connection of its own, which sends whatever bytes it is given."""

    def __init__(self, cluster):
        node = cluster.nodes[0]
        self.channel = self.channel_to(cluster)
        with pa.flight.connect(f"grpc://{node['flight']}") as other:
            self.headers = [tuple(map(bytes.decode, other.authenticate_basic_token(*credentials(node).values())))]

    @staticmethod
    def channel_to(cluster):
        options = [("grpc.use_local_subchannel_pool", 1), ("grpc.http2.bdp_probe", 0), ("grpc.enable_http_proxy", 0)]
        return grpc.insecure_channel(cluster.nodes[0]["flight"], options)

    def start_ingest(self, parts, timeout=None):
        def requests():
            # Create the table t, or else append to it.
            yield field(1, descriptor(b"CommandStatementIngest", field(1, b"\x08\x01\x10\x02") + field(2, b"t")))
            for header, body in parts:
                yield field(2, header) + field(1000, body)

        return self.channel.stream_stream(SERVICE + "DoPut")(requests(), metadata=self.headers, timeout=timeout)

    def ingest(self, parts, timeout=None):
        """Gives the SQLSTATE, or None if it succeeded."""
        call = self.start_ingest(parts, timeout)
        with contextlib.suppress(grpc.RpcError):
            list(call)
        assert call.code() != grpc.StatusCode.UNAVAILABLE
        return dict(call.trailing_metadata()).get("sqlstate")

    def query(self, text):
        request = descriptor(b"CommandStatementQuery", field(1, text.encode()))
        info = self.channel.unary_unary(SERVICE + "GetFlightInfo")(request, metadata=self.headers)
        ticket = pa.flight.FlightInfo.deserialize(info).endpoints[0].ticket.serialize()
        return self.channel.unary_stream(SERVICE + "DoGet")(ticket, metadata=self.headers)


def test_passwords_and_rights(cluster, sql):
    def run(text, **options):
        uri = f"grpc://{cluster.nodes[0]['flight']}"
        with flightsql.connect(uri, db_kwargs=options, autocommit=True) as connection, connection.cursor() as cursor:
            if text == "ingest":
                return cursor.adbc_ingest("t", pa.table({"id": [1]}))
            return cursor.execute(text).fetchall()

    run("CREATE USER reader PASSWORD 'se:cret' RIGHTS read", **credentials(cluster.nodes[0]))
    reader = {"username": "reader", "password": "se:cret"}
    assert run("SELECT current_user", **reader) == [("reader",)]
    for text in ["CREATE TABLE t (id integer)", "ingest"]:
        with pytest.raises(Error, match="42501"):
            run(text, **reader)
    sql("ALTER USER reader RIGHTS none")
    sql("CREATE VIEW granted AS SELECT 1 AS n")
    with pytest.raises(Error, match="42501"):
        run("SELECT * FROM granted", **reader)
    sql("GRANT SELECT ON granted TO reader")
    assert run("SELECT * FROM granted", **reader) == [(1,)]
    sql("DROP VIEW granted")
    for options in [{}, reader | {"password": "wrong"}, {"adbc.flight.sql.authorization_header": "Bearer 1234"}]:
        with pytest.raises(Error, match="28P01"):
            run("SELECT 1", **options)
    sql("DROP USER reader")


def test_a_dropped_user_gets_no_rows_for_an_earlier_ticket(cluster, sql):
    sql("CREATE USER leaver PASSWORD 'pw' RIGHTS read")
    with pa.flight.connect(f"grpc://{cluster.nodes[0]['flight']}") as client:
        options = pa.flight.FlightCallOptions(headers=[client.authenticate_basic_token("leaver", "pw")])

        def ticket(rows):
            query = field(1, f"SELECT md5(i::text) FROM generate_series(1, {rows}) i".encode())
            command = pa.flight.FlightDescriptor.deserialize(descriptor(b"CommandStatementQuery", query))
            return client.get_flight_info(command, options).endpoints[0].ticket

        begun = client.do_get(ticket(2_000_000), options)
        begun.read_chunk()
        unused = ticket(1)
        sql("DROP USER leaver")
        for read in [begun.read_all, lambda: client.do_get(unused, options).read_all()]:
            with pytest.raises(pa.ArrowException, match="was dropped"):
                read()


def test_tls(start_cluster, tmp_path, monkeypatch):
    certificate, key = tmp_path / "certificate.pem", tmp_path / "key.pem"
    make = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=node -addext subjectAltName=DNS:node".split()
    subprocess.run([*make, "-out", certificate, "-keyout", key], check=True, capture_output=True)
    monkeypatch.setenv("SHARDLINE_TLS_CERT", str(certificate))
    monkeypatch.setenv("SHARDLINE_TLS_KEY", str(key))
    node = start_cluster(nodes=1).nodes[0]
    options = credentials(node) | {
        "adbc.flight.sql.client_option.tls_root_certs": certificate.read_text(),
        "adbc.flight.sql.client_option.tls_override_hostname": "node",
    }
    with flightsql.connect(f"grpc+tls://{node['flight']}", db_kwargs=options) as connection, connection.cursor() as cursor:
        assert cursor.execute("SELECT * FROM generate_series(1, 100000)").fetch_arrow_table().num_rows == 100_000


@pytest.mark.parametrize("how", ["cancels", "disconnects"])
def test_a_load_that_is_cut_off_between_messages_is_not_committed(cluster, sql, how):
    sql("CREATE TABLE t (id bigint)")
    client, cut = Raw(cluster), []

    def copies(state):
        return sql(f"SELECT 1 FROM shardline.queries WHERE query LIKE 'COPY%' AND state = '{state}'").rowcount

    def parts():
        yield from messages(pa.table({"id": [1, 2, 3]}))
        eventually(lambda: cut)

    call = client.start_ingest(parts())
    eventually(lambda: copies("running"))
    call.cancel() if how == "cancels" else client.channel.close()
    cut.append(True)
    eventually(lambda: not copies("running"))
    # It waits for its turn in the same session only if the connection is still there.
    other = client if how == "cancels" else Raw(cluster)
    assert other.ingest(messages(pa.table({"id": [10]}))) is None
    assert sql("SELECT * FROM t").fetchall() == [(10,)]


def test_small_messages_that_stand_for_much(cluster, sql):
    client, long = Raw(cluster), "x" * (1 << 20)
    repeated = pa.DictionaryArray.from_arrays(pa.array([0] * 200, pa.int8()), [long])
    view = pa.array([long], pa.string_view())
    _, one, data = view.buffers()
    view = pa.Array.from_buffers(view.type, 200, [None, pa.py_buffer(one.to_pybytes()[:16] * 200), data])
    with within_budget(cluster):
        for codec in ["lz4", "zstd"]:
            assert client.ingest(messages(pa.table({"v": [long] * 300}), compression=codec)) == "0A000"
        assert client.ingest(messages(pa.table({"v": [long] * 17}))) == "54000"
        assert client.ingest(messages(pa.table({"v": [long * 3]}))) == "54000"
        assert client.ingest(messages(pa.table({"v": pa.array([long * 9]).dictionary_encode()}))) == "53200"
        for array in [repeated, view]:
            assert client.ingest(messages(pa.table({"v": array}))) is None
    assert sql("SELECT count(*), sum(length(v)) FROM t").fetchone() == (400, 400 << 20)


def test_damaged_data_is_refused_or_is_valid(cluster, sql):
    texts = pa.array(["é", None, "a text that is not short"])
    columns = [pa.array([1, None, 3]), texts, texts.dictionary_encode(), texts.cast(pa.string_view())]
    whole, client, dice = messages(pa.table(columns, names=list("abcd"))), Raw(cluster), random.Random(1)
    assert client.ingest(whole) is None
    states = set()
    with within_budget(cluster):
        for _ in range(1000):
            parts = [[bytearray(half) for half in message] for message in whole]
            half = dice.choice([half for message in parts for half in message if half])
            for _ in range(dice.randint(1, 4)):
                half[dice.randrange(len(half))] = dice.choice([0, 1, 127, 255, dice.randrange(256)])
            states.add(client.ingest([map(bytes, message) for message in parts]))
    assert "22P03" in states and "XX000" not in states
    assert sql("SELECT * FROM t").fetchall()


def test_readers_that_stall_on_large_rows(cluster):
    answers = []
    with within_budget(cluster):
        for _ in range(55):
            answers.append(Raw(cluster).query("SELECT repeat(n::text, 1900000) FROM generate_series(1, 3) n"))
        with ThreadPoolExecutor(len(answers)) as pool:
            assert min(pool.map(lambda answer: sum(map(len, answer)), answers)) > 3 * 1_900_000


def test_a_crowd_of_loaders_and_of_readers_that_stall(cluster, sql):
    sql("CREATE TABLE t (v text)")
    large = messages(pa.table({"v": [f"{at:1000}" for at in range(16_000)]}))

    def stalled_reader(_):
        answer = Raw(cluster).query("SELECT lpad(n::text, 1000) FROM generate_series(1, 10000) n")
        next(answer)
        return answer

    with within_budget(cluster), ThreadPoolExecutor(12) as pool:
        answers = list(pool.map(stalled_reader, range(30)))
        assert list(pool.map(lambda _: Raw(cluster).ingest(large), range(12))) == [None] * 12
        assert all(sum(map(len, answer)) > 10_000_000 for answer in answers)
    assert sql("SELECT count(*) FROM t").fetchone() == (12 * 16_000,)


def test_loaders_that_share_a_connection_do_not_stop_each_other(cluster, sql):
    """The node has room for only one of these messages at a time."""
    sql("CREATE TABLE t (v text)")
    large = messages(pa.table({"v": [f"{at:1000}" for at in range(10_000)]}))
    loaders = [Raw(cluster) for _ in range(4)]
    for loader in loaders:
        loader.channel = loaders[0].channel
    with within_budget(cluster), ThreadPoolExecutor(4) as pool:
        assert list(pool.map(lambda loader: loader.ingest(large), loaders)) == [None] * 4
    assert sql("SELECT count(*) FROM t").fetchone() == (4 * 10_000,)


def test_what_waiting_calls_have_sent_is_counted_and_is_never_loaded_in_part(start_cluster):
    cluster = start_cluster("--memory", f"{BUDGET >> 20}MiB", "--threads", "2", nodes=1)
    sql = psycopg.connect(cluster.dsn, autocommit=True)
    sql.execute("CREATE TABLE t (v text)")
    schema, batch = messages(pa.table({"v": ["x" * 1000] * 10}))
    loaders, done = [Raw(cluster) for _ in range(12)], threading.Event()

    def never_ending():
        done.wait()
        yield from ()

    def is_full():
        sql.execute("DEALLOCATE ALL")
        refusals = [sql.pgconn.prepare(b"s%d" % at, b"SELECT 1 -- " + b"x" * 100_000) for at in range(5)]
        return b"no room to keep" in refusals[-1].error_message

    # These take all of the node's places for calls.
    blockers = [it.channel.stream_stream(SERVICE + "Handshake")(never_ending(), metadata=it.headers) for it in loaders * 6]
    with within_budget(cluster):
        try:
            calls = [loader.start_ingest([schema] + [batch] * 20) for loader in loaders for _ in range(14)]
            eventually(is_full)
        finally:
            done.set()
        for call in calls:
            with contextlib.suppress(grpc.RpcError):
                list(call)
        outcomes = [dict(call.trailing_metadata()).get("sqlstate", call.code()) for call in calls]
    del blockers
    assert set(outcomes) <= {grpc.StatusCode.OK, "53200"}
    assert sql.execute("SELECT count(*) FROM t").fetchone() == (200 * outcomes.count(grpc.StatusCode.OK),)


@pytest.mark.timeout(300)
def test_a_call_behind_the_unread_answers_of_its_connection_gets_an_error(cluster):
    client = Raw(cluster)
    answers = [client.query("SELECT lpad(n::text, 1000) FROM generate_series(1, 10000) n") for _ in range(16)]
    for answer in answers:
        next(answer)
    assert client.ingest([], timeout=150) == "53200"
    answers.pop().cancel()
    assert len(list(client.query("SELECT 1"))) == 2
    client.channel.close()


def test_narrow_values_count_with_the_width_that_they_are_cast_to(start_cluster):
    cluster = start_cluster("--memory", f"{BUDGET >> 20}MiB", "--threads", "2", nodes=1)
    sql = psycopg.connect(cluster.dsn, autocommit=True).execute
    names = [f"c{at}" for at in range(64)]
    sql(f"CREATE TABLE t ({', '.join(f'{name} numeric(30, 2)' for name in names)})")
    narrow = messages(pa.table([pa.repeat(pa.scalar(1, pa.int8()), 40_000)] * len(names), names=names))
    with within_budget(cluster), ThreadPoolExecutor(3) as pool:
        assert list(pool.map(lambda _: Raw(cluster).ingest(narrow), range(3))) == [None] * 3
    assert sql("SELECT sum(c63) FROM t").fetchone() == (3 * 40_000,)


def test_text_views_that_overlap_are_not_all_checked_at_once(cluster, sql):
    """Checking each of them would read a terabyte, which the deadline does not allow for."""
    data, count = "é".encode() * 2_000_000, 250_000
    views = (struct.pack("<i", len(data)) + data[:4] + bytes(8)) * count
    array = pa.Array.from_buffers(pa.string_view(), count, [None, pa.py_buffer(views), pa.py_buffer(data)])
    with within_budget(cluster):
        assert Raw(cluster).ingest(messages(pa.table({"v": array})), timeout=60) == "54000"
    invalid = pa.array([b"\xff is not the start of any character"], pa.binary_view()).view(pa.string_view())
    assert Raw(cluster).ingest(messages(pa.table({"v": invalid}))) == "22P03"


def test_a_user_who_takes_every_connection_and_call_shuts_nobody_else_out(cluster, sql):
    sql("CREATE USER hog PASSWORD 'hog' RIGHTS read")
    hog = [("authorization", "Basic " + base64.b64encode(b"hog:hog").decode())]
    done, channels, calls = threading.Event(), [], []

    def never_ending():
        done.wait()
        yield from ()

    try:
        with pytest.raises(grpc.RpcError, match="too many Flight clients"):
            for _ in range(100):
                channels.append(Raw.channel_to(cluster))
                list(channels[-1].stream_stream(SERVICE + "Handshake")(iter([b""]), metadata=hog))
        for channel in channels[:10] * 10:
            calls.append(channel.stream_stream(SERVICE + "Handshake")(never_ending(), metadata=hog))
        assert len(list(Raw(cluster).query("SELECT 1"))) == 2
    finally:
        done.set()
        for channel in channels:
            channel.close()


def test_guessed_passwords_are_logged(cluster):
    with pa.flight.connect(f"grpc://{cluster.nodes[0]['flight']}") as client, pytest.raises(pa.flight.FlightError):
        client.authenticate_basic_token("mallory", "guess")
    assert 'a login was refused from=127.0.0.1 user="mallory"' in Path(cluster.nodes[0]["log"]).read_text()


def test_the_keys_of_tables_are_listed(cluster, sql):
    sql("CREATE TABLE shelves (aisle int, place int, PRIMARY KEY (place, aisle))")
    sql("CREATE TABLE boxes (p int, a int, FOREIGN KEY (p, a) REFERENCES shelves ON DELETE CASCADE)")
    with pa.flight.connect(f"grpc://{cluster.nodes[0]['flight']}") as client:
        options = pa.flight.FlightCallOptions(headers=[client.authenticate_basic_token(*credentials(cluster.nodes[0]).values())])

        def listed(name, body, *columns):
            command = field(1, b"type.googleapis.com/arrow.flight.protocol.sql.CommandGet" + name) + field(2, body)
            info = client.get_flight_info(pa.flight.FlightDescriptor.for_command(command), options)
            rows = client.do_get(info.endpoints[0].ticket, options).read_all().to_pylist()
            return [tuple(row[column] for column in columns) for row in rows]

        assert listed(b"PrimaryKeys", field(3, b"shelves"), "column_name", "key_sequence") == [("place", 1), ("aisle", 2)]
        assert listed(b"PrimaryKeys", field(2, b"other") + field(3, b"shelves")) == []
        assert listed(b"ImportedKeys", field(3, b"shelves")) == []
        for name, body in [
            (b"ImportedKeys", field(3, b"boxes")),
            (b"ExportedKeys", field(3, b"shelves")),
            (b"CrossReference", field(3, b"shelves") + field(6, b"boxes")),
        ]:
            found = listed(name, body, "fk_column_name", "pk_column_name", "pk_key_name", "delete_rule")
            assert found == [("p", "place", "shelves_pkey", 0), ("a", "aisle", "shelves_pkey", 0)]
    sql("DROP TABLE boxes, shelves")


@pytest.mark.parametrize("lockout", ["ALTER USER away NOLOGIN", "ALTER USER away PASSWORD 'other'"])
def test_a_token_is_as_good_as_its_password_once_its_connection_has_ended(cluster, sql, lockout):
    sql("CREATE USER away PASSWORD 'pw' RIGHTS read")
    address, own = f"grpc://{cluster.nodes[0]['flight']}", [("grpc.use_local_subchannel_pool", 1)]
    command = pa.flight.FlightDescriptor.deserialize(descriptor(b"CommandStatementQuery", field(1, b"SELECT 1")))
    with pa.flight.connect(address, generic_options=own) as client:
        options = pa.flight.FlightCallOptions(headers=[client.authenticate_basic_token("away", "pw")])
    with pa.flight.connect(address, generic_options=own) as client:
        client.get_flight_info(command, options)
    with psycopg.connect(cluster.dsn, autocommit=True) as db:
        eventually(lambda: not db.execute("SELECT pid FROM pg_stat_activity WHERE usename = 'away'").fetchall())
    sql(lockout)
    with pa.flight.connect(address, generic_options=own) as client, pytest.raises(pa.flight.FlightError, match="28P01"):
        client.get_flight_info(command, options)
    sql("DROP USER away")
