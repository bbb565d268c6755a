"""The set-up of docs/security.md, seen through every frontend from an address that is not loopback."""

import base64
import json
import os
import socket
import ssl
import subprocess
import sys
import threading
import time
import urllib.error
import urllib.request
from pathlib import Path

import adbc_driver_flightsql.dbapi as flightsql
import adbc_driver_manager
import psycopg
import pytest
from conftest import BINARY

HOST = "10.0.0.1"
VERIFIED = f"host={HOST} port=5433 sslmode=verify-full sslrootcert=node.pem channel_binding=require"


def test_every_frontend_needs_tls_a_password_and_the_right(tmp_path):
    in_own_network("main", tmp_path)


def test_traffic_beyond_loopback_is_encrypted_unless_the_operator_says_otherwise(tmp_path):
    in_own_network("defaults", tmp_path)


def in_own_network(function, tmp_path):
    # A network of its own has such an address, and nothing leaves the machine. The nodes end with their namespace.
    alone = ["unshare", "--map-root-user", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
    if subprocess.run([*alone, "true"]).returncode:
        pytest.skip("needs namespaces")
    subprocess.run([*alone, sys.executable, "-B", __file__, function], cwd=tmp_path, check=True)


def shell(script):
    return subprocess.run(["sh", "-ec", script], check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def start():
    shell(f"""ip link set lo up; ip addr add {HOST}/32 dev lo; {BINARY} secret cluster.secret
        openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=node -addext subjectAltName=IP:{HOST} -out node.pem -keyout node.key""")
    node = f"{BINARY} node --memory 256MiB --threads 2 --secret-file cluster.secret --encrypt --tls-cert node.pem --tls-key node.key"
    listeners = "--sql 0.0.0.0:5433 --http 0.0.0.0:8080 --flight 0.0.0.0:8815"
    subprocess.Popen(f"{node} --data n1 --listen {HOST}:7433 {listeners} --init".split())
    subprocess.Popen(f"{node} --data n2 --listen {HOST}:7434 --sql 5434 --join {HOST}:7433".split())
    while any(socket.socket().connect_ex(("127.0.0.1", port)) for port in (5433, 5434)):
        time.sleep(0.05)
    return shell(f"{BINARY} admin --node {HOST}:7434 --secret-file cluster.secret")


def postgres(admin, password):
    with pytest.raises(psycopg.OperationalError, match="must use TLS"):
        psycopg.connect(f"host={HOST} port=5433 sslmode=disable", user="shardline", password=password)
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        psycopg.connect(VERIFIED, user="ann", password="wrong")
    # psql makes the verifier itself. With no terminal it reads the new password from its input.
    psql = ["setsid", "--wait", "psql", f"{VERIFIED} user=ann", "-c", "\\password"]
    subprocess.run(psql, input="new\nnew\n", text=True, env=os.environ | {"PGPASSWORD": "old"}, check=True)
    assert psycopg.connect(VERIFIED, user="ann", password="new").execute("SELECT a FROM t").fetchall() == [(1,)]
    assert "SCRAM" not in str(admin.execute("SELECT * FROM shardline.queries").fetchall())


def console(path, authorization, scheme="https"):
    request = urllib.request.Request(f"{scheme}://{HOST}:8080/api/{path}", headers={"Authorization": authorization})
    request.method = "GET" if path.startswith("views") else "POST"
    trust = ssl.create_default_context(cafile="node.pem") if Path("node.pem").exists() else ssl._create_unverified_context()
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=trust))
    try:
        return json.load(opener.open(request))
    except urllib.error.HTTPError as error:
        return error.code


def basic(password):
    return "Basic " + base64.b64encode(f"ann:{password}".encode()).decode()


def flight(password, scheme="grpc+tls"):
    options = {"username": "ann", "password": password}
    if scheme == "grpc+tls":
        options["adbc.flight.sql.client_option.tls_root_certs"] = Path("node.pem").read_text()
    return flightsql.connect(f"{scheme}://{HOST}:8815", db_kwargs=options, autocommit=True)


def main():
    password = start()
    admin = psycopg.connect(VERIFIED, user="shardline", password=password, autocommit=True)
    admin.execute("CREATE USER ann PASSWORD 'old' RIGHTS read; CREATE TABLE t AS SELECT 1 AS a")
    postgres(admin, password)

    assert console("login", basic("new"), "http") == 400
    assert console("login", basic("old")) == console("views/nodes", "Bearer 1") == 401
    token = "Bearer " + console("login", basic("new"))
    assert HOST in str(console("views/nodes", token))
    with admin.cursor().copy("COPY t FROM STDIN"):
        ann = psycopg.connect(VERIFIED, user="ann", password="new", autocommit=True)
        (running,) = ann.execute("SELECT id FROM shardline.queries WHERE username <> 'ann' AND state = 'running'").fetchone()
        listed = str(console("views/queries", token))
        assert "SELECT a FROM t" in listed and str(running) not in listed and "COPY" not in listed
        text = ann.execute("SELECT query FROM shardline.queries WHERE id = %s", [running]).fetchone()
        assert text == ("<insufficient privilege>",)
        assert console(f"queries/{running}/cancel", token) == 403

    for refused in [("new", "grpc"), ("old",)]:
        with pytest.raises(adbc_driver_manager.Error):
            flight(*refused).cursor().execute("SELECT 1")
    with flight("new") as connection, connection.cursor() as cursor:
        assert cursor.execute("SELECT a FROM t").fetchall() == [(1,)]
        with pytest.raises(adbc_driver_manager.Error, match="42501"):
            cursor.execute("DELETE FROM t")

        admin.execute("DROP USER ann")
        assert console("views/nodes", token) == 401
        for use in [lambda: cursor.execute("SELECT a FROM t"), lambda: connection.adbc_get_table_schema("t")]:
            with pytest.raises(adbc_driver_manager.Error, match="dropped"):
                use()


def readable_traffic(options, port):
    """Starts two nodes with a secret and these options, and writes a row. Says whose packets showed it."""
    node, mark, seen = f"{BINARY} node --memory 128MiB --secret-file cluster.secret {options}", "a-private-value", set()
    for at, start in enumerate([f"--init --http {HOST}:{port + 4} --flight {HOST}:{port + 5}", f"--join {HOST}:{port + 2}"]):
        subprocess.Popen(f"{node} --data n{port + at} --sql {HOST}:{port + at} --listen {HOST}:{port + 2 + at} {start}".split())
    while socket.socket().connect_ex((HOST, port + 1)):
        time.sleep(0.05)
    os.environ["PGPASSWORD"] = shell(f"{BINARY} admin --node {HOST}:{port + 2} --secret-file cluster.secret")
    tap = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(0x800))

    def watch():
        while b"the-last-packet" not in (packet := tap.recv(1 << 17)):
            if mark.encode() in packet:
                seen.add("clients" if (port + 1).to_bytes(2, "big") in (packet[34:36], packet[36:38]) else "nodes")

    (watcher := threading.Thread(target=watch, daemon=True)).start()
    psycopg.connect(host=HOST, port=port + 1, user="shardline", autocommit=True).execute(f"CREATE TABLE t AS SELECT '{mark}' AS a")
    while watcher.is_alive():
        socket.socket(type=socket.SOCK_DGRAM).sendto(b"the-last-packet", (HOST, port))
        watcher.join(0.1)
    return seen


def defaults():
    shell(f"ip link set lo up; ip addr add {HOST}/32 dev lo; {BINARY} secret cluster.secret")
    assert readable_traffic("--plaintext nodes", 6000) == {"nodes"}
    assert readable_traffic("--plaintext clients", 7000) == {"clients"}
    assert readable_traffic("", 8076) == set()

    dsn, password = f"postgresql://shardline@{HOST}:8076", os.environ["PGPASSWORD"]
    with pytest.raises(psycopg.OperationalError, match="must use TLS"):
        psycopg.connect(dsn, sslmode="disable")
    psycopg.connect(dsn, channel_binding="require", autocommit=True).execute(f"CREATE USER ann PASSWORD '{password}' RIGHTS read")
    # Our tools take the self-signed certificate only where they would have done without TLS.
    shell(f"{BINARY} backup first --dsn {dsn}")
    assert "certificate" in shell(f"! {BINARY} backup second --dsn '{dsn}?sslmode=require' 2>&1")

    assert console("login", basic(password), "http") == 400
    assert HOST in str(console("views/nodes", "Bearer " + console("login", basic(password))))
    monitor = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    assert monitor.open(f"http://{HOST}:8080/health").read() == b"alive\n"

    login = {"username": "ann", "password": password}
    with pytest.raises(adbc_driver_manager.Error):
        flightsql.connect(f"grpc://{HOST}:8081", db_kwargs=login)
    login["adbc.flight.sql.client_option.tls_skip_verify"] = "true"
    with flightsql.connect(f"grpc+tls://{HOST}:8081", db_kwargs=login) as connection, connection.cursor() as cursor:
        assert cursor.execute("SELECT count(*) FROM t").fetchall() == [(1,)]


if __name__ == "__main__":
    {"main": main, "defaults": defaults}[sys.argv[1]]()
