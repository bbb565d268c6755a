"""psql's own commands."""

import signal
import subprocess
import time

import pytest


def psql(cluster, *commands, input=None):
    options = [option for command in commands for option in ("-c", command)]
    done = subprocess.run(
        ["psql", "-XAt", "-v", "ON_ERROR_STOP=1", cluster.dsn, *options], input=input, capture_output=True, text=True
    )
    assert (done.returncode, done.stderr) == (0, "")
    return done.stdout.splitlines()


def test_lists(shop):
    tables = ["public|Mixed Case|table|shardline", "public|orders|table|shardline"]
    assert psql(shop, r"\dt") == tables
    assert psql(shop, r"\dv") == ["public|big|view|shardline"]
    assert psql(shop, r"\d") == [tables[0], "public|big|view|shardline", tables[1]]
    assert psql(shop, r"\dt sales.*") == ["sales|regions|table|shardline"]
    assert psql(shop, "set search_path to sales", r"\dt") == ["SET", "sales|regions|table|shardline"]
    assert psql(shop, r"\dn") == ["public|pg_database_owner", "sales|shardline"]
    [user], [database] = psql(shop, "select current_user"), psql(shop, "select current_database()")
    assert psql(shop, r"\l") == [f"{database}|cluster|UTF8|C|C.UTF-8||libc|"]
    assert any(line.startswith(f"{user}|Superuser") for line in psql(shop, r"\du"))


def test_a_table(shop):
    assert psql(shop, r"\d orders") == [
        "id|bigint||not null|",
        "customer|integer||not null|",
        "total|numeric(12,2)|||",
        "note|character varying(40)|||",
        "paid|boolean|||",
        "qty|smallint|||",
        "weight|real|||",
        "score|double precision|||",
        "body|text|||",
        "scan|bytea|||",
        "day|date|||",
        "at|timestamp without time zone|||",
        "at_zone|timestamp with time zone|||",
        "wait|interval|||",
        "token|uuid|||",
        "ratio|numeric|||",
    ]
    assert psql(shop, r'\d "Mixed Case"') == ["A b|integer|||"]
    assert psql(shop, r"\d sales.regions") == ["code|text||not null|", "name|character varying|||"]
    assert psql(shop, r"\d+ big") == ["id|bigint||||plain|", "total|numeric(12,2)||||main|"]


def test_description_and_size(shop):
    described = [line.split("|")[-1] for line in psql(shop, r"\d+ orders")]
    assert described[:3] == ["", "", ""]
    replicated, orders = [line.split("|")[-2:] for line in psql(shop, r"\dt+")]
    assert replicated == ["0 bytes", ""]
    assert orders[1] == "" and orders[0] != "0 bytes"


@pytest.mark.parametrize(
    "command", r"\d+ \dv+ \dn+ \l+ \du+ \di \ds \dm \dE \df \da \dT \dD \dx \dp \db \dP \dy \dTS".split()
)
def test_other_commands_answer(shop, command):
    psql(shop, r"\set QUIET on", command)


def test_copy_both_ways(shop, tmp_path):
    path = tmp_path / "orders.csv"
    assert psql(shop, rf"\copy orders to '{path}' csv header") == ["COPY 1000"]
    psql(shop, "create table sales.again as select * from orders with no data")
    assert psql(shop, rf"\copy sales.again from '{path}' csv header") == ["COPY 1000"]
    assert psql(shop, "select count(*) from (select * from orders intersect select * from sales.again) t") == ["1000"]
    psql(shop, "drop table sales.again")


ENDLESS_ON_THE_CATALOG = "pg_proc a, pg_proc b, pg_proc c, pg_proc d where concat(a.oid, b.oid, c.oid, d.oid) = a.proname"


@pytest.mark.parametrize("source", ["generate_series(1, 1000000000000)", ENDLESS_ON_THE_CATALOG])
def test_ctrl_c_stops_the_query(shop, source):
    query = f"select count(*) + 0 from {source}"
    process = subprocess.Popen(["psql", "-X", shop.dsn, "-c", query], stderr=subprocess.PIPE, text=True)
    state = f"select state from shardline.queries where query = '{query}'"
    while psql(shop, state) != ["running"]:
        assert process.poll() is None
        time.sleep(0.05)
    process.send_signal(signal.SIGINT)
    assert "canceling statement due to user request" in process.communicate()[1]
    assert psql(shop, state) == ["canceled"]


def test_defaults_checks_comments_and_hints(shop):
    define = """begin; create table ruled (id serial, gone int, n int default 5 check (n > 0));
        alter table ruled drop gone; comment on column ruled.n is 'a count'; comment on table ruled is 'with rules';
        comment on schema sales is 'of the shop'; create index on ruled (n);
        set client_min_messages = warning; create index on ruled (id)"""
    commands = [f"-c{command}" for command in [define, r"\d+ ruled", r"\dt+ ruled", r"\dn+ sales"]]
    done = subprocess.run(["psql", "-XA", shop.dsn, *commands], capture_output=True, text=True)
    assert done.stderr == "NOTICE:  no index is built: it is recorded as a hint\n"
    for shown in ["\nn|integer|||5|plain|||a count\n", '"ruled_n_check" CHECK (n > 0)', "|with rules\n", "|of the shop\n"]:
        assert shown in done.stdout
    assert "dropped" not in done.stdout


def test_a_partitioned_table_and_its_partition(shop):
    define = """create table parted (id text primary key) partition by range (id);
        create table part partition of parted for values from ('a') to ('k')"""
    ancestors = """select string_agg(relid::text || ordinality, ' ' order by ordinality)
        from pg_partition_ancestors('part') with ordinality"""
    described = [r"\d+ parted", r"\d+ part", r"\dP+"]
    commands = [f"-c{command}" for command in [define, *described, ancestors, "drop table parted"]]
    done = subprocess.run(["psql", "-XA", shop.dsn, *commands], capture_output=True, text=True)
    assert done.stderr == ""
    bound = "FOR VALUES FROM ('a') TO ('k')"
    for shown in ["Partition key: RANGE (id)", f"Partitions: part {bound}", f"Partition of: parted {bound}"]:
        assert shown in done.stdout
    assert "Partition constraint: " in done.stdout and "part1 parted2" in done.stdout
    assert "|partitioned table||0 bytes|" in done.stdout


def test_roles_and_grants(shop):
    psql(shop, "create role analysts", "create role ann login in role analysts", "grant select on big to analysts")
    psql(shop, "alter default privileges in schema sales grant select on tables to ann")
    assert psql(shop, r"\du an*") == ["analysts|Cannot login|{}", "ann||{analysts}"]
    assert psql(shop, r"\dp big") == ["public|big|view|shardline=arwdDxt/shardline", "analysts=r/shardline||"]
    assert psql(shop, r"\ddp") == ["shardline|sales|table|ann=r/shardline"]
    assert psql(shop, r"\dn+ public")[1] == "=U/pg_database_owner|"


def test_a_materialized_view(shop):
    psql(shop, "create materialized view counted as select count(*) from big")
    assert psql(shop, r"\dm") == ["public|counted|materialized view|shardline"]
    assert psql(shop, r"\d counted") == ["count|bigint|||"]
