"""Records the clients of several scenes while nodes fail, and judges the record.

It starts a cluster of its own. See promises.md.
"""

import argparse
import itertools
import json
import multiprocessing
import os
import random
import socket
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import AbstractContextManager, ExitStack, contextmanager
from pathlib import Path

import machine
import run
import scene_crowd
import scene_follower
import scene_history
import scene_iceberg
import scene_keys
import scene_lake
import scene_rights
import scene_rota
import scene_shop
import scene_tenants
import schedule
from launched import Launched
from record import Record
from scene import GIVE_UP_S, KEY, SECRET, Breach, Call, Stage, read_calls

SCENES = {
    "keys": scene_keys.SCENE,
    "shop": scene_shop.SCENE,
    "rights": scene_rights.SCENE,
    "crowd": scene_crowd.SCENE,
    "lake": scene_lake.SCENE,
    "history": scene_history.SCENE,
    "tenants": scene_tenants.SCENE,
    "iceberg": scene_iceberg.SCENE,
    "follower": scene_follower.SCENE,
    "rota": scene_rota.SCENE,
}
NARROW_ROWS = 1500  # By default, the first tables of a small cluster are not narrow.
SIGNALS = "kill,slow,pause-leader,add,kill-leader,pause,stop,kill,kill-all"
# The other faults of run.py need its own clients, or fail statements by right.
HARDWARE = """power_loss,cut,power_loss_everywhere,failed_syncs,split,old_disk,cut_outbound,damaged_files,full_disk,\
empty_disk,hung_disk,cut_inbound,failing_disk,cut+power_loss,one_link,failed_syncs_everywhere,clock_jump"""
# What the nodes log when a mechanism is used, so that the report shows which ones a run has reached.
LOGGED = ["without a slow node", "waits for more room", "does without derived tables", "an attempt failed", "panicked"]
Inflict = Callable[[str, random.Random], list[str]]  # Makes a fault and undoes it. Gives the nodes that it hit.
Start = Callable[[argparse.Namespace, Launched], AbstractContextManager[Inflict]]


@contextmanager
def s3_server(weed: Path, folder: Path) -> Iterator[str]:
    """SeaweedFS on loopback, with the bucket `lake`. Gives its URL."""
    folder.mkdir()
    keys = {"accessKey": KEY, "secretKey": SECRET}
    (folder / "users").write_text(
        json.dumps({"identities": [{"name": "a", "credentials": [keys], "actions": ["Admin"]}]})
    )
    names = [f"{part}.port{kind}" for part in ["master", "volume", "filer", "s3"] for kind in ["", ".grpc"]]
    with ExitStack() as held:
        ports = {name: held.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1] for name in names}
    line = f"""server -s3 -dir=. -ip=127.0.0.1 -master.telemetry=false -master.volumeSizeLimitMB=64 -volume.max=100
        -filer.localSocket=filer.sock -s3.localSocket=s3.sock -s3.config=users -s3.port.iceberg=0
        {" ".join(f"-{name}={port}" for name, port in ports.items())}"""
    with (folder / "output").open("w") as log:
        server = subprocess.Popen([weed.resolve(), *line.split()], cwd=folder, stdout=log, stderr=log)
    try:
        url, deadline = f"http://127.0.0.1:{ports['s3.port']}", time.monotonic() + GIVE_UP_S
        while True:
            try:
                scene_lake.s3(url).create_dir("lake/ready")
                break
            except OSError:
                if time.monotonic() > deadline or server.poll() is not None:
                    raise
                time.sleep(0.5)
        yield url
    finally:
        server.kill()
        server.wait()


@contextmanager
def processes(args: argparse.Namespace, cluster: Launched) -> Iterator[Inflict]:
    def inflict(kind: str, rng: random.Random) -> list[str]:
        cluster.inflict(kind, rng)
        return [it["name"] for it in cluster.victims]

    cluster.launcher("up", "--nodes", str(args.nodes), "--port", str(args.port), *args.options.split())
    try:
        yield inflict
    finally:
        cluster.launcher("down")


@contextmanager
def machines(args: argparse.Namespace, listed: Launched) -> Iterator[Inflict]:
    """The cluster of run.py, in which each node has a network and a disk, and nodes keep joining and draining."""

    def publish() -> None:
        login = f"postgresql://shardline:{os.environ['PGPASSWORD']}"
        nodes = [
            {"name": it.name, "dsn": f"{login}@{it.sql}/shardline", "flight": f"{it.ip}:6433"}
            for it in cluster.others(cluster.leaving)
        ]
        (listed.directory / "next.json").write_text(json.dumps({"nodes": nodes}))
        (listed.directory / "next.json").replace(listed.directory / "cluster.json")

    def inflict(kind: str, rng: random.Random) -> list[str]:
        cluster.rebalance(args.nodes, rng)
        publish()
        run.inflict(cluster, schedule.STEPS[kind], rng)
        return []

    listed.directory.mkdir()
    machine.make_network()
    machine.shell(f"mount -t tmpfs shm /dev/shm; mkdir /run/disks; {listed.binary} secret {machine.SECRET}")
    machine.build_disk_faults()
    cluster = run.Cluster(listed.binary, listed.directory, Record(args.record / "machines.jsonl"), "some")
    for _ in range(args.nodes):
        cluster.add()
    cluster.ask(
        cluster.machines[0], "CREATE TABLE countries AS SELECT 1 AS n"
    )  # By this run.py sees that a node is up.
    publish()
    yield inflict
    cluster.settle()
    for it in cluster.machines + cluster.emptied:
        it.kill()


def faults_in_turn(args: argparse.Namespace, rng: random.Random) -> Iterator[str]:
    kinds = ((HARDWARE if args.machines else SIGNALS) if args.faults is None else args.faults).split(",")
    deadline = time.monotonic() + args.seconds
    return itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.cycle(rng.sample(kinds, len(kinds))))


def play(args: argparse.Namespace, start_cluster: Start, faults: Callable[[random.Random], Iterator[str]]) -> None:
    args.record.mkdir(parents=True)
    scenes, rng = [SCENES[it] for it in args.scenes.split(",")], random.Random(args.seed)
    cluster = Launched(args.binary.resolve(), args.record / "cluster")
    stage = Stage(cluster, args.record, args.seed, str(args.record / "lake"))
    Path(stage.lake).mkdir()
    if "tenants" in args.scenes:
        os.environ["SHARDLINE_NARROW_ROWS"] = str(NARROW_ROWS)
    with ExitStack() as stack:
        inflict = stack.enter_context(start_cluster(args, cluster))
        if args.weed:
            stage.lake, stage.endpoint = (
                "s3://lake/check",
                stack.enter_context(s3_server(args.weed, args.record / "s3")),
            )
        for scene in scenes:
            if scene.server:
                stack.enter_context(scene.server(stage))
            scene.set_up(stage)
        work = [it for scene in scenes for it in enumerate(scene.clients)]
        with ProcessPoolExecutor(len(work), multiprocessing.get_context("spawn")) as pool:
            clients = [pool.submit(client, stage, position) for position, client in work]
            try:
                for kind in faults(rng):
                    time.sleep(rng.uniform(4, 9))
                    if any(it.done() for it in clients):
                        break
                    if kind:
                        start = time.monotonic()
                        hit = inflict(kind, rng)
                        stage.note(Call("fault", "faults", ",".join(hit), start, time.monotonic(), state=kind))
                time.sleep(rng.uniform(4, 9))
            finally:
                (args.record / "ended").touch()
        for client in clients:
            client.result()
        for finish in filter(None, (it.finish for it in scenes)):
            finish(stage)


def judge_errors(record: list[Call], errors: dict[str, tuple[str, ...]]) -> Iterator[Breach]:
    """A fault of one node fails only that node's calls. Its clients may find their connection gone a little later."""
    faults = [it for it in record if it.kind == "fault"]
    for call in (it for it in record if it.kind in errors and it.state not in ("ok", *errors[it.kind])):
        if not any(
            call.node in it.node.split(",") and it.start < call.end and call.start < it.end + 5 for it in faults
        ):
            yield f"{call.state} on a node without a fault", call


def judge(args: argparse.Namespace) -> bool:
    record, scenes = read_calls(args.record), [SCENES[it] for it in args.scenes.split(",")]
    errors = {kind: states for scene in scenes for kind, states in scene.errors.items()}
    breaches = [it for scene in scenes for it in scene.judge(record)]
    breaches += [("wrong rows", it) for it in record if it.expected not in (None, it.rows)]
    breaches += [("an internal error, or no answer", it) for it in record if it.state in ("XX000", "XX001", "57014")]
    breaches += [] if args.machines else judge_errors(record, errors)
    problems = [what for what, _ in breaches]
    served = {it.kind for it in record if it.state == "ok"} | {"bad load"}
    problems += [f"no {kind} ever succeeded" for kind in errors.keys() - served]
    logs = "".join(it.read_text(errors="replace") for it in args.record.rglob("*.log"))
    problems += ["a node has panicked"] * ("panicked" in logs)
    if args.machines:
        events = map(json.loads, (args.record / "machines.jsonl").read_text().splitlines())
        problems += [
            f"{it}" for it in events if it["event"] == "incident" or it.get("bytes", 0) > machine.BUDGET_MIB << 20
        ]
    counts = Counter([f"{it.kind}: {it.state}" for it in record] + [f"BREACH: {it}" for it in problems])
    counts.update({f"logged: {it}": logs.count(it) for it in LOGGED})
    for name, count in sorted(counts.items()):
        print(f"{count:9} {name}")
    for what, call in dict(reversed(breaches)).items():
        print(f"{what}: {call}"[:2000])
    return bool(problems)


def common_options(description: str | None, scenes: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--binary", type=Path, default=Path("target/release/shardline"))
    parser.add_argument("--record", type=lambda it: Path(it).resolve(), required=True, help="a new directory")
    parser.add_argument("--judge", action="store_true", help="only judge the record again")
    parser.add_argument("--scenes", default=scenes, help=f"any of {','.join(SCENES)}")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--port", type=int, default=0, help="of the first node")
    parser.add_argument(
        "--options", default="--memory 128MiB --threads 2 --spill 14MiB", help="for shardline cluster up"
    )
    parser.add_argument("--weed", type=Path, help="SeaweedFS's program, to put the location in S3")
    return parser


if __name__ == "__main__":
    parser = common_options(__doc__, "keys,shop,rights,crowd,lake")
    parser.add_argument("--seconds", type=float, default=120)
    parser.add_argument("--machines", action="store_true", help="fail networks and disks as run.py does; needs root")
    parser.add_argument("--faults", help=f"by default {SIGNALS}, or with --machines most of those of run.py")
    arguments = parser.parse_args()
    if arguments.machines and not arguments.judge and os.getpid() != 1:
        namespaces = ["--net", "--mount", "--pid", "--ipc", "--fork", "--kill-child", "--mount-proc"]
        os.execvp("unshare", ["unshare", *namespaces, sys.executable, *sys.argv])
    if not arguments.judge:
        play(arguments, machines if arguments.machines else processes, lambda rng: faults_in_turn(arguments, rng))
    sys.exit(judge(arguments))
