"""Faults that leave a node answering pings, and of no use. They are generators, as in faults.py.

Each lasts longer than the 30 seconds within which an error is promised, so run.py makes them only if asked: --faults stalls.
"""

import os
import signal
import subprocess
import sys
import threading
import time
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import psycopg

from clients import connect, execute
from faults import full_disk
from machine import shell

CGROUPS = Path("/sys/fs/cgroup")
LARGE_PACKET_BYTES = 1000
VIEW_BYTES, VIEW_WRITERS = 100_000, 2
CHURN_BEFORE_S = 8  # Until the nodes' copies of the catalog have outgrown their memory, and are on their disks.


@contextmanager
def quota(pid):
    is_version_1 = (CGROUPS / "cpu/cpu.cfs_quota_us").exists()
    root = CGROUPS / "cpu" if is_version_1 else CGROUPS
    group = root / f"shardline-check-{os.urandom(4).hex()}"
    group.mkdir()
    try:
        (group / ("cpu.cfs_quota_us" if is_version_1 else "cpu.max")).write_text("1000")  # Microseconds in 100 ms.
        (group / "cgroup.procs").write_text(str(pid))
        yield
    finally:
        for member in (group / "cgroup.procs").read_text().split():
            with suppress(ProcessLookupError):
                (root / "cgroup.procs").write_text(member)
        group.rmdir()


@contextmanager
def stop_and_go(pid):
    """In a process of its own, since the clients' threads would stretch the millisecond."""
    loop = f"while True: os.kill({pid}, signal.SIGSTOP); time.sleep(0.2); os.kill({pid}, signal.SIGCONT); time.sleep(0.001)"
    throttle = subprocess.Popen([sys.executable, "-c", f"import os, signal, time\n{loop}"])
    try:
        yield
    finally:
        throttle.kill()
        throttle.wait()
        os.kill(pid, signal.SIGCONT)


def starved(cluster, victim, rng):
    """It gets a hundredth of a core."""
    with ExitStack() as stack:
        try:
            stack.enter_context(quota(victim.process.pid))
        except OSError:  # As in a container, whose control groups are read-only.
            stack.enter_context(stop_and_go(victim.process.pid))
        yield [victim]


def starved_leader(cluster, victim, rng):
    yield from starved(cluster, cluster.leader(), rng)


def full_machine(cluster, victim, rng):
    """It has one core, and shares that with a busy loop. So queries read a growing share of its shards elsewhere."""
    cores = os.sched_getaffinity(0)
    core = rng.choice(sorted(cores))
    shell(f"taskset --all-tasks --pid --cpu-list {core} {victim.process.pid} > /dev/null || true")  # A thread may just end.
    loop = subprocess.Popen(["taskset", "--cpu-list", str(core), sys.executable, "-c", "while True: pass"])
    try:
        yield []  # It must go on serving.
    finally:
        loop.kill()
        loop.wait()
        if victim.is_running():
            shell(f"taskset --all-tasks --pid --cpu-list {','.join(map(str, cores))} {victim.process.pid} > /dev/null || true")


def large_packets_lost(cluster, victim, rng):
    """On all links of one node, as with a wrong MTU."""
    others = cluster.others(victim)
    victim.ignore(others, longer_than=LARGE_PACKET_BYTES)
    for other in others:
        other.ignore([victim], longer_than=LARGE_PACKET_BYTES)
    yield [victim]
    for machine in cluster.machines:
        machine.ignore([])


def large_packets_of_leader_lost(cluster, victim, rng):
    yield from large_packets_lost(cluster, cluster.leader(), rng)


def most_disks_hung(cluster, victim, rng):
    """Nothing need succeed meanwhile, but every statement must be answered."""
    hung = rng.sample(cluster.machines, len(cluster.machines) - 2)
    shell("; ".join(f"fsfreeze --freeze {machine.disk}" for machine in hung))
    try:
        yield hung
    finally:
        shell("; ".join(f"fsfreeze --unfreeze {machine.disk}" for machine in hung))


@contextmanager
def changing_catalog(machines):
    """Replaces long views again and again, at up to 4 MB a second."""
    stopping = threading.Event()

    def replace(number, machine):
        while not stopping.wait(0.1):
            with suppress(psycopg.Error), connect(machine.sql) as connection:
                while not stopping.wait(0.05):
                    text = os.urandom(VIEW_BYTES // 2).hex()
                    execute(connection, {"sql": f"CREATE OR REPLACE VIEW churn{number} AS SELECT '{text}' AS x"}, 35)

    writers = [threading.Thread(target=replace, args=pair) for pair in enumerate(machines)]
    for writer in writers:
        writer.start()
    try:
        yield
    finally:
        stopping.set()
        for writer in writers:
            writer.join()


def full_disk_of_busy_leader(cluster, victim, rng):
    """The leader's own copy of the catalog can then take no more, while it goes on leading."""
    leader = cluster.leader()
    with changing_catalog(rng.sample(cluster.others(leader, cluster.leaving), VIEW_WRITERS)):
        time.sleep(CHURN_BEFORE_S)
        yield from full_disk(cluster, leader, rng)


STALLS = [starved, starved_leader, large_packets_lost, large_packets_of_leader_lost, most_disks_hung, full_disk_of_busy_leader]
STALLS += [full_machine]
