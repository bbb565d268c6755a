"""The set-up of docs/security.md, seen through every frontend from an address that is not loopback."""

import base64
import json
import os
import socket
import ssl
import subprocess
import sys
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
    # A network of its own has such an address, and nothing leaves the machine. The nodes end with their namespace.
    alone = ["unshare", "--map-root-user", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
    if subprocess.run([*alone, "true"]).returncode:
        pytest.skip("needs namespaces")
    subprocess.run([*alone, sys.executable, "-B", __file__], cwd=tmp_path, check=True)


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
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile="node.pem"))
    )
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
    admin.execute("CREATE USER ann PASSWORD 'old'; CREATE TABLE t AS SELECT 1 AS a")
    postgres(admin, password)

    assert console("login", basic("new"), "http") == 400
    assert console("login", basic("old")) == console("views/nodes", "Bearer 1") == 401
    token = "Bearer " + console("login", basic("new"))
    assert HOST in str(console("views/nodes", token))
    with admin.cursor().copy("COPY t FROM STDIN"):
        ann = psycopg.connect(VERIFIED, user="ann", password="new", autocommit=True)
        (running,) = ann.execute("SELECT id FROM shardline.queries WHERE query LIKE 'COPY%'").fetchone()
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


if __name__ == "__main__":
    main()
