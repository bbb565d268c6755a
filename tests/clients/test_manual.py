"""The manual's examples run as they are printed."""

import os
import re
import subprocess
import sys
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import pytest
from conftest import BINARY, Cluster

ROOT = Path(__file__).resolve().parents[2]

# The examples of each page, by their position, that need nothing but a local cluster.
EXAMPLES = {
    "docs/backups.md": [0, 1, 2, 4],
    "README.md": [2],
    "docs/getting-started.md": [3, 4, 6],
    "docs/clients.md": [0, 1],
    "docs/sql.md": [0, 1, 2, 3, 4],
    "docs/tables.md": [0, 1, 2],
    "docs/transactions.md": [0, 1],
    "docs/files.md": [0],
    "docs/performance.md": [0, 1, 2, 3],
    "docs/monitoring.md": [0, 1, 2],
    "docs/resources.md": [0],
    "docs/security.md": [0, 1],
    "docs/failures.md": [0],
}

RUNNERS = {"sql": ["psql", "-X", "-v", "ON_ERROR_STOP=1"], "sh": ["bash", "-e"], "python": [sys.executable]}


@pytest.fixture(scope="module")
def cluster(start_cluster: Any) -> Cluster:
    return start_cluster("--memory", "256MiB", "--threads", "2", nodes=4)


@pytest.mark.parametrize("page", EXAMPLES)
def test_the_examples_run(cluster: Cluster, tmp_path: Path, page: str) -> None:
    dsn = urlsplit(cluster.dsn)
    login = {"PGHOST": dsn.hostname, "PGPORT": str(dsn.port), "PGUSER": dsn.username, "PGPASSWORD": dsn.password}
    environment = os.environ | login | {"PATH": f"{BINARY.parent}:{os.environ['PATH']}"}
    blocks = re.findall(r"^```(\w*)\n(.*?)^```", (ROOT / page).read_text(), re.MULTILINE | re.DOTALL)
    for language, text in (blocks[at] for at in EXAMPLES[page]):
        script = text.replace("/tmp/warehouse", str(cluster.dir))
        subprocess.run(RUNNERS[language], input=script, text=True, env=environment, cwd=tmp_path, check=True)
