"""Upgrades a cluster node by node while the clients of scenes.py record their calls, and judges the record.

Between the steps, nodes of either build are killed and paused. At the end all are killed at once.
"""

import argparse
import os
import random
import signal
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import scenes
from launched import Launched
from scene import GIVE_UP_S, Client, Stage

VERSIONS = "SELECT count(*), count(*) FILTER (WHERE build_version = cluster_version) FROM shardline.nodes"


@contextmanager
def two_builds(args: argparse.Namespace, cluster: Launched) -> Iterator[scenes.Inflict]:
    """The clients keep the old build's tools. What is done after they have ended uses the new ones."""
    old, new = Launched(args.old.resolve(), cluster.directory), Launched(cluster.binary, cluster.directory)
    cluster.binary = old.binary
    old.launcher("up", "--nodes", str(args.nodes), "--port", str(args.port), *args.options.split())
    builds = {it["name"]: old for it in old.nodes()}

    def inflict(kind: str, rng: random.Random) -> list[str]:
        if kind == "settle":
            cluster.binary = new.binary
            wait_for_version(Client(Stage(new, args.record, args.seed, ""), "upgrade", ""), args.nodes)
            return []
        if kind in ("kill-all", "pause"):
            new.inflict(kind, rng)
            return [it["name"] for it in new.victims]
        # The old launcher may refuse a cluster.json that the new one has written, so it then starts no node.
        build = new if kind == "kill" and new in builds.values() else old
        node = rng.choice([it for it in new.nodes() if builds[it["name"]] is build])
        if kind == "kill" or rng.random() < 0.3:
            os.kill(node["pid"], signal.SIGKILL)
            time.sleep(rng.choice([0.2, 3]))
        if kind == "upgrade":
            builds[node["name"]] = new
        builds[node["name"]].launcher("restart", "--node", node["name"])
        return [node["name"]]

    try:
        yield inflict
    finally:
        new.launcher("down")


def wait_for_version(admin: Client, nodes: int) -> None:
    deadline, expected = time.monotonic() + GIVE_UP_S, [[nodes, nodes]]
    while (rows := admin.insist("wait", VERSIONS).rows) != expected and time.monotonic() < deadline:
        time.sleep(0.5)
    with admin.call("cluster version") as call:
        call.rows, call.expected = rows, expected


def steps(nodes: int, rng: random.Random) -> Iterator[str]:
    yield from ["", ""]
    for _ in range(nodes):
        yield from [rng.choice(["kill", "kill", "pause"]), "upgrade"]
    yield from ["settle", "", "kill", "", "kill-all", ""]


if __name__ == "__main__":
    parser = scenes.common_options(__doc__, "keys,shop,rights,lake,tenants")
    parser.add_argument("--old", type=Path, required=True, help="the program of the earlier release")
    parser.set_defaults(machines=False, options="--memory 128MiB --threads 2 --spill 256MiB")
    arguments = parser.parse_args()
    if not arguments.judge:
        scenes.play(arguments, two_builds, lambda rng: steps(arguments.nodes, rng))
    sys.exit(scenes.judge(arguments))
