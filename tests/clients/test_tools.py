"""dlt, pgcli and node-postgres, each with its defaults."""

import os
import subprocess
import sys
from pathlib import Path

import psycopg
from conftest import Cluster

HERE, TOOLS = Path(__file__).with_name("tools"), Path(sys.prefix) / "tools/bin"


def run(home: Path, *command: str | Path, typed: str = "") -> str:
    own = {"HOME": str(home), "DLT_DATA_DIR": str(home), "NODE_PATH": f"{sys.prefix}/node/node_modules"}
    environment = os.environ | own | {"RUNTIME__DLTHUB_TELEMETRY": "false", "PAGER": "cat"}
    done = subprocess.run(command, cwd=home, env=environment, input=typed, capture_output=True, text=True, check=False)
    assert done.returncode == 0, done.stderr
    return done.stdout


def test_dlt(cluster: Cluster, tmp_path: Path) -> None:
    run(tmp_path, TOOLS / "python", HERE / "pipeline.py", cluster.dsn)
    with psycopg.connect(cluster.dsn, options="-c search_path=landed") as connection:
        old, other, new = (1, 1.5, None), (2, None, None), (1, 9.5, "it's \\ new")
        for table, rows in {"appended": [old, new, other], "replaced": [new], "merged": [new, other]}.items():
            assert connection.execute(f"SELECT id, total, note FROM {table} ORDER BY 1, 2").fetchall() == rows
        assert connection.execute("SELECT sku FROM merged__lines").fetchall() == [("c",)]


def test_pgcli(shop: Cluster, tmp_path: Path) -> None:
    shown = run(tmp_path, TOOLS / "pgcli", shop.dsn, typed="select sum(id) from orders\n\\d orders\n\\dv\n\\du\n\\dp\n")
    for expected in ["500500", "numeric(12,2)", "big", "rolsuper", "Access privileges"]:
        assert expected in shown
    # Its completions are read in the background, and it would not wait for them.
    complete = """
import sys
from pgcli.completion_refresher import CompletionRefresher
from pgcli.pgcompleter import PGCompleter
from pgcli.pgexecute import PGExecute
completer, executor = PGCompleter(), PGExecute(dsn=sys.argv[1])
for refresh in CompletionRefresher.refreshers.values():
    refresh(completer, executor)
print(list(completer.dbmetadata["tables"]["sales"]["regions"]))
"""
    assert run(tmp_path, TOOLS / "python", "-c", complete, shop.dsn) == "['code', 'name']\n"


def test_node_postgres(cluster: Cluster, tmp_path: Path) -> None:
    run(tmp_path, "node", HERE / "node_postgres.js", cluster.dsn)
