"""dbt with its stock adapter for PostgreSQL, on the project in dbt/."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import psycopg

DBT = Path(sys.prefix) / "dbt/bin/dbt"


def test_a_project_is_built_twice_and_then_from_scratch(cluster, tmp_path):
    project = shutil.copytree(Path(__file__).with_name("dbt"), tmp_path / "project")
    with psycopg.connect(cluster.dsn, autocommit=True) as connection:
        info = connection.info
        login = {"SHOP_HOST": info.host, "SHOP_PORT": str(info.port), "SHOP_PASSWORD": "of dbt"}
        environment = os.environ | login | {"DO_NOT_TRACK": "1"}

        def build(*options):
            subprocess.run([DBT, "build", *options], cwd=project, env=environment, check=True)
            results = json.loads((project / "target/run_results.json").read_text())["results"]
            assert sorted(result["status"] for result in results) == ["pass"] * 5 + ["success"] * 13

        def rows(query):
            return sorted(connection.execute(query).fetchall())

        connection.execute("CREATE TABLE orders (id integer, customer integer, total integer, changed timestamp)")
        connection.execute("INSERT INTO orders VALUES (1, 1, 30, '2025-01-01'), (2, 2, 20, '2025-01-01')")
        connection.execute("CREATE ROLE analysts; CREATE ROLE dbt LOGIN PASSWORD 'of dbt'")
        connection.execute("GRANT CREATE ON DATABASE shardline TO dbt; GRANT SELECT ON orders TO dbt")
        build()
        assert rows("TABLE marts.best_customer") == [("north",)]
        assert rows("TABLE marts.order_total") == [(50,)]
        connection.execute("GRANT INSERT ON marts.merged_orders TO analysts")

        connection.execute("DELETE FROM orders")
        connection.execute("INSERT INTO orders VALUES (2, 2, 25, '2025-01-02'), (3, 1, 5, '2025-01-02')")
        build()
        assert rows("TABLE marts.best_customer") == [("south",)]
        assert rows("SELECT id, total FROM marts.latest_orders") == [(1, 30), (2, 25), (3, 5)]
        assert rows("SELECT id, total FROM marts.merged_orders") == [(1, 30), (2, 25), (3, 5)]
        assert rows("TABLE marts.order_log") == [(1,), (2,), (2,), (3,)]
        assert rows("SELECT id, total FROM marts.merged_orders") == [(1, 30), (2, 25), (3, 5)]
        assert rows("TABLE marts.order_total") == [(30,)]
        assert rows("SELECT has_table_privilege('analysts', 'marts.merged_orders', 'INSERT')") == [(False,)]

        build("--full-refresh")
        subprocess.run([DBT, "docs", "generate"], cwd=project, env=environment, check=True)
        documented = json.loads((project / "target/catalog.json").read_text())["nodes"]
        assert documented["model.shop.order_total"]["metadata"]["owner"] == "dbt"
        connection.execute("SET ROLE analysts")
        assert rows("SELECT * FROM marts.best_customer, marts.order_total") == [("south", 30)]
        connection.execute("RESET ROLE")
        assert rows("SELECT id, total FROM marts.latest_orders") == [(2, 25), (3, 5)]
        assert rows("TABLE marts.order_log") == [(2,), (3,)]
        history, later = "SELECT total, dbt_valid_to IS NULL FROM marts.", [(5, True), (20, False), (25, True)]
        assert rows(history + "history_by_time") == [*later, (30, True)]
        assert rows(history + "history_by_value") == [*later, (30, False)]
        assert rows("SELECT obj_description('marts.revenue'::regclass)") == [("What each customer has paid",)]
        assert rows("SELECT name FROM shardline.definitions WHERE name LIKE '%dbt%' AND schema = 'marts'") == []
