"""Runs the whole check on this machine: a cluster, clients, faults and rebalancing by seed, and then the verdict.

It needs root, and works in namespaces of its own, which take all processes, mounts and links with them when it ends.
"""

import argparse
import itertools
import os
import random
import shlex
import subprocess
import sys
import time
from pathlib import Path

import psycopg

import schedule
import verify
import wire
from clients import connect, execute
from features import AllClients
from machine import SECRET, Machine, build_disk_faults, make_network, shell
from record import Record, now

RECOVERY_S = 120  # A node that does not answer this long after a fault has ended is taken to be stuck.
MOVES_BEGIN_S = 4  # Twice the documented wait after a join.
AIMED_EVERY = 3  # Of the other faults.


class Stuck(Exception):
    pass


class Cluster:
    def __init__(self, binary, directory, record, encrypt):
        self.binary, self.directory, self.record, self.encrypt = binary, directory, record, encrypt
        self.machines, self.addresses, self.numbers = [], {}, itertools.count(1)
        self.leaving, self.emptied = None, []  # Draining nodes: one with replicas, and those that only await snapshots.

    def others(self, *machines):
        return [machine for machine in self.machines if machine not in machines]

    def add(self):
        number = next(self.numbers)
        encrypts = self.encrypt == "all" or (self.encrypt == "some" and number % 3 == 0)
        machine = Machine(number, self.binary, Path("/run/disks"), self.directory, self.record, encrypts)
        machine.start(self.machines)
        self.machines.append(machine)
        if machine.name == "n1":
            os.environ["PGPASSWORD"] = self.wait("no admin was made", lambda: self.make_admin(machine))
        self.await_answer(machine, "SELECT count(*) FROM shardline.nodes")
        self.addresses[machine.name] = machine.sql
        self.added_at = now()

    def spare_machine(self, like):
        """It is not among `machines`, and has no node yet."""
        machine = Machine(next(self.numbers), self.binary, Path("/run/disks"), self.directory, self.record, like.encrypts)
        machine.role, machine.may_exit = like.role, True
        return machine

    def make_admin(self, machine):
        """Gives the password, or nothing if the node is not up yet."""
        command = [self.binary, "admin", "--node", machine.listen, "--secret-file", SECRET]
        return subprocess.run(command, capture_output=True, text=True).stdout.strip()

    def ask(self, machine, sql):
        try:
            with connect(machine.sql) as connection:
                return execute(connection, {"sql": sql}, 35).get("rows", [])
        except psycopg.Error as error:
            self.last_error = str(error)
            return None

    def wait(self, what, condition):
        deadline, self.last_error = now() + RECOVERY_S, None
        while not (result := condition()):
            if now() > deadline:
                raise Stuck(f"{what} within {RECOVERY_S} s; the last error was: {self.last_error}")
            time.sleep(0.2)
        return result

    def await_answer(self, machine, sql="SELECT count(*) FROM countries"):
        def answers():
            if not machine.is_running():
                machine.start(self.machines)
                time.sleep(0.2)
            return self.ask(machine, sql)

        self.wait(f"{machine.name} did not answer", answers)
        machine.may_exit = False

    def leader(self):
        return self.wait("no node led the catalog", lambda: next((m for m in self.machines if m.leads()), None))

    def moves(self):
        rows = self.ask(self.machines[0], "SELECT count(*) FROM shardline.moves")
        return rows and rows[0][0]

    def settle(self):
        """Waits until the cluster says that it has three replicas of everything, as one must before destroying a disk."""
        thin = "SELECT shard FROM shardline.shards GROUP BY shard HAVING count(*) FILTER (WHERE state = 'ready') < 3"
        thin += " UNION ALL SELECT shard FROM shardline.moves WHERE kind = 'repair'"
        self.wait("three replicas were not restored", lambda: self.ask(self.machines[0], thin) == [])

    def rebalance(self, size, rng):
        """Keeps shards moving: adds a node, drains another when the moves are done, and so on."""
        nodes = self.ask(self.machines[0], "SELECT node, state, replicas > 0 OR is_voter FROM shardline.nodes")
        if nodes is None:
            return
        for machine in list(self.emptied):
            if all(state == "drained" for name, state, _ in nodes if name == machine.name):
                self.emptied.remove(machine)
                machine.discard()
        if self.leaving and not any(is_needed for name, _, is_needed in nodes if name == self.leaving.name):
            self.machines.remove(self.leaving)
            self.emptied.append(self.leaving)
            self.leaving = None
        if len(self.machines) <= size:
            self.add()
            self.record.add("rebalance", what="add", at=now())
        elif not self.leaving and now() > self.added_at + MOVES_BEGIN_S and self.moves() == 0:
            # The drain may take effect even if its statement fails.
            self.leaving = rng.choice(self.machines[1:])
            del self.addresses[self.leaving.name]
            self.record.add("rebalance", what="drain", node=self.leaving.name, at=now())
            drain = f"DRAIN NODE '{self.leaving.name}'"
            self.wait("the drain was not accepted", lambda: self.ask(self.machines[0], drain) is not None)


def inflict(cluster, step, rng, is_only_time=False):
    hold_s, moves = step.hold_s(rng, is_only_time), cluster.moves()
    victims = [step.aim(cluster, cluster.clients, rng)] if step.aim else rng.sample(cluster.others(cluster.leaving), len(step.faults))
    begun, hit = [], []
    for fault, victim in zip(step.faults, victims):
        time.sleep(rng.uniform(0, 2) if begun else 0)
        event, rest = {"kind": fault.__name__, "start": now()}, fault(cluster, victim, rng)
        hit += (machines := list(next(rest)))
        begun.append((event | {"nodes": [machine.name for machine in machines], "broken": now()}, rest))
    time.sleep(hold_s)
    undone = now()
    try:
        for _, rest in begun:
            next(rest, None)
        for machine in cluster.machines:
            if not machine.is_running():
                # A draining node is started too, since after a restart of all the catalog waits for every voter.
                machine.may_exit |= machine is cluster.leaving  # It may have finished draining, and so be no member any more.
                machine.start(cluster.machines)
        for machine in hit:
            if machine is not cluster.leaving:
                cluster.await_answer(machine)
    finally:
        end, aim = now(), step.aim and step.aim.__name__
        for event, _ in begun:
            cluster.record.add("fault", **event, undone=undone, end=end, step=step.name, moves=moves, aim=aim)


def make_faults(cluster, args):
    steps = schedule.named(args.faults.split(",")) if args.faults else schedule.PLAIN
    deadline, aimed = now() + args.seconds, schedule.shuffled(schedule.AIMED, f"{args.seed}/aimed")
    calm_until = now() + args.calm_seconds
    while now() < calm_until:
        cluster.rebalance(args.nodes, random.Random(args.seed))
        time.sleep(1)
    for count, (step, rng) in enumerate(schedule.shuffled(steps, args.seed), 1):
        if count > len(steps) if args.once else now() >= deadline:
            return
        time.sleep(rng.uniform(0.5, 2))
        cluster.rebalance(args.nodes, random.Random(rng.random()))
        inflict(cluster, step, rng, args.once)
        if count % args.aimed_every == 0 and not args.once:
            # With a generator and time of their own, they take nothing from the faults above.
            (step, rng), paused = next(aimed), now()
            time.sleep(rng.uniform(0.5, 2))
            inflict(cluster, step, rng)
            deadline += now() - paused


def run(args):
    make_network()
    shell("mkdir /run/disks")
    build_disk_faults()
    subprocess.run([args.binary.resolve(), "secret", SECRET], check=True)
    record = Record(args.record / "run.jsonl")
    cluster = Cluster(args.binary.resolve(), args.record.resolve(), record, args.encrypt)
    for _ in range(args.nodes):
        cluster.add()
    clients = cluster.clients = AllClients(cluster.addresses, record, args.seed, cluster.binary)
    with wire.listening(cluster.machines, record):
        clients.set_up()
    clients.start()
    try:
        make_faults(cluster, args)
        cluster.settle()
    except Stuck as stuck:
        views = {v: cluster.ask(cluster.machines[0], f"SELECT * FROM shardline.{v}") for v in ("nodes", "shards", "moves")}
        time.sleep(10)  # A second look tells slow from stuck.
        views["moves later"] = cluster.ask(cluster.machines[0], "SELECT * FROM shardline.moves")
        record.add("incident", at=now(), what=str(stuck), views=views)
        for machine in cluster.machines + cluster.emptied:  # The disks end with the run.
            shell(f"cp -a {machine.data}/catalog {args.record}/{machine.name}.catalog || true")
    finally:
        clients.stop()
    clients.read_everything()
    for machine in cluster.machines + cluster.emptied:
        machine.kill()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/shardline"))
    parser.add_argument("--record", type=Path, required=True, help="a new directory for the record and the nodes' logs")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=90)
    parser.add_argument("--calm-seconds", type=float, default=10, help="of rebalancing alone, before the first fault")
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--faults", help=f"only these, with commas between: {', '.join(schedule.STEPS)}; or all stalls")
    # Leaves out no fault; its time was not measured. Off because the run then has no fixed length. Turn it on to cover
    # a list of faults, as every_fault.py does (journal 353).
    parser.add_argument("--once", action="store_true", help="make each of the faults once, however long that takes")
    parser.add_argument("--aimed-every", type=int, default=AIMED_EVERY, help="faults between SIGTERMs and blows at the leader")
    parser.add_argument("--encrypt", choices=["none", "some", "all"], default="some", help="which nodes ask for it")
    args = parser.parse_args()
    if os.getpid() != 1:
        namespaces = ["--net", "--mount", "--pid", "--ipc", "--fork", "--kill-child", "--mount-proc"]
        os.execvp("unshare", ["unshare", *namespaces, sys.executable, *sys.argv])
    args.record.mkdir(parents=True)
    # libfaketime leaves files in /dev/shm when its process is killed. The record may be there too, and must stay in sight.
    folder, path = os.open(args.record, os.O_RDONLY), shlex.quote(str(args.record.resolve()))
    shell(f"mount -t tmpfs shm /dev/shm; mkdir -p {path}; mount --no-canonicalize --bind /proc/1/fd/{folder} {path}")
    run(args)
    if is_broken := verify.main([args.record]):
        shell(f"tar -cf {args.record}/disks.tar /run/disks/*/data || true")  # The disks end with the run.
    sys.exit(is_broken)
