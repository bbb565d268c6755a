"""Real clusters for the tests of clients. Each file gets its own."""

import json
import subprocess
from pathlib import Path

import psycopg
import pytest

BINARY = Path(__file__).resolve().parents[2] / "target/release/shardline"


class Cluster:
    def __init__(self, directory):
        self.dir = directory

    def launcher(self, command, *options):
        subprocess.run([BINARY, "cluster", command, "--dir", self.dir, *options], check=True)

    @property
    def nodes(self):
        """As cluster.json lists them."""
        return json.loads((self.dir / "cluster.json").read_text())["nodes"]

    @property
    def dsn(self):
        return self.nodes[0]["dsn"]


@pytest.fixture(scope="module")
def start_cluster(tmp_path_factory):
    """Starts a cluster with these options of `shardline cluster up`, and stops it after the file's last test."""
    clusters = []

    def start(*options, nodes=3):
        clusters.append(Cluster(tmp_path_factory.mktemp("cluster")))
        clusters[-1].launcher("up", "--nodes", str(nodes), "--port", "0", *options)
        return clusters[-1]

    yield start
    for cluster in clusters:
        cluster.launcher("down")


@pytest.fixture(scope="module")
def cluster(start_cluster):
    return start_cluster()


@pytest.fixture(scope="module")
def shop(cluster):
    """The cluster, with the tables of shop.sql."""
    with psycopg.connect(cluster.dsn) as connection:
        connection.execute(Path(__file__).with_name("shop.sql").read_text())
    return cluster
