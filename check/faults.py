"""The faults. Each is a generator that breaks something, yields the machines that it hit, and then undoes the damage.

Whoever runs them starts again any node that is left stopped.
"""

import os
import shutil
import signal
import subprocess
import time
from contextlib import suppress

from machine import READS_HANG, SYNCS_FAIL, shell
from record import now

RESERVE = 1 / 16  # The share of a disk that a node keeps for the catalog.


def kill(cluster, victim, rng):
    victim.kill()
    yield [victim]


def pause(cluster, victim, rng):
    victim.process.send_signal(signal.SIGSTOP)
    yield [victim]
    victim.process.send_signal(signal.SIGCONT)


def cut_between(side, others, side_is_deaf=True, others_are_deaf=True):
    for machine in side:
        machine.ignore(others if side_is_deaf else [])
    for machine in others:
        machine.ignore(side if others_are_deaf else [])
    yield side
    for machine in side + others:
        machine.ignore([])


def cut(cluster, victim, rng):
    yield from cut_between([victim], cluster.others(victim))


def cut_inbound(cluster, victim, rng):
    yield from cut_between([victim], cluster.others(victim), others_are_deaf=False)


def cut_outbound(cluster, victim, rng):
    yield from cut_between([victim], cluster.others(victim), side_is_deaf=False)


def cut_some_links(cluster, victim, rng):
    yield from cut_between([victim], rng.sample(cluster.others(victim), 2))


def lose_link(cluster, one, rng, least_s):
    """Between two nodes, in one direction or both. It hits no machine: every node must go on serving."""
    other = rng.choice(cluster.others(one, cluster.leaving))
    for _ in cut_between([one], [other], *rng.choice([(True, True), (True, False), (False, True)])):
        time.sleep(least_s)
        yield []


def one_link(cluster, victim, rng):
    cluster.settle()
    yield from lose_link(cluster, victim, rng, least_s=4)  # Until the silence has been noticed.


def one_link_of_leader(cluster, victim, rng):
    cluster.settle()
    yield from lose_link(cluster, cluster.leader(), rng, least_s=22)  # Until a statement that only waited would fail.


def split(cluster, victim, rng):
    side = rng.sample(cluster.machines, len(cluster.machines) // 2)
    yield from cut_between(side, cluster.others(*side))


def holders_of_a_shard(cluster, asked):
    """As few of them vote as can be."""
    replicas = """SELECT string_agg(node, ',') FROM shardline.shards JOIN shardline.nodes n USING (node)
        WHERE n.state <> 'replaced' GROUP BY shard ORDER BY count(*) FILTER (WHERE is_voter), shard LIMIT 1"""
    names = cluster.wait("the shards were not listed", lambda: cluster.ask(asked, replicas))[0][0].split(",")
    return [machine for machine in cluster.machines if machine.name in names]


def all_copies_down(cluster, victim, rng):
    """Takes every replica of one shard away, and as few voters as can be, so that queries still get a snapshot."""
    holders = holders_of_a_shard(cluster, victim)
    if rng.random() < 0.5:
        yield from cut_between(holders, cluster.others(*holders))
    else:
        yield cut_power(holders)


def all_copies_hidden(cluster, victim, rng):
    """Some files vanish from every node at once, and come back later. Nothing can repair that in between."""
    names = sorted({path.name for path in victim.data.rglob("*.parquet")})
    names = set(rng.sample(names, len(names) // 10))
    hidden = {}
    for machine in cluster.machines:
        for path in [path for path in machine.data.rglob("*.parquet") if path.name in names]:
            with suppress(FileNotFoundError):
                hidden[path] = path.rename(machine.disk / f"hidden-{len(hidden)}")
    yield cluster.machines
    for path, aside in hidden.items():
        with suppress(FileNotFoundError):
            aside.rename(path)
    for machine in cluster.machines:
        shell(f"sync -f {machine.disk}")


def cut_power(machines):
    for machine in machines:
        machine.process.send_signal(signal.SIGSTOP)
    for machine in machines:
        machine.kill()
        machine.stop_disk()
    for machine in machines:
        machine.remount()
    return machines


def power_loss(cluster, victim, rng):
    yield cut_power([victim])


def power_loss_everywhere(cluster, victim, rng):
    yield cut_power(cluster.machines)


def failing_disk(cluster, victim, rng):
    victim.may_exit = True
    victim.stop_disk()
    yield [victim]
    victim.kill()
    victim.remount()


def failed_syncs(cluster, victim, rng):
    """Reads and writes succeed. The node then goes on with what the kernel has cached, if it has not ended."""
    victim.may_exit = True
    victim.switch(SYNCS_FAIL, True)
    cluster.wait("nothing was synced", victim.was_hit)
    yield [victim]
    victim.switch(SYNCS_FAIL, False)


def failed_syncs_everywhere(cluster, victim, rng):
    """No write can be acknowledged meanwhile. A loss of power then takes all that was not synced."""
    for machine in cluster.machines:
        machine.may_exit = True
        machine.switch(SYNCS_FAIL, True)
    yield cluster.machines
    for machine in cut_power(cluster.machines):
        machine.switch(SYNCS_FAIL, False)


def expect_unready(cluster, victim, reasons=("its disk hangs",)):
    answer = victim.page("ready")
    if victim.is_running() and not any(reason in answer for reason in reasons):
        cluster.record.add("incident", node=victim.name, at=now(), what=f"with its disk hung, /ready said {answer!r}")


def hung_disk(cluster, victim, rng):
    """Every write waits, and none fails. It lasts for long enough that the node must have said so."""
    shell(f"fsfreeze --freeze {victim.disk}")
    try:
        yield [victim]
        expect_unready(cluster, victim)
    finally:
        shell(f"fsfreeze --unfreeze {victim.disk}")


def hung_reads(cluster, victim, rng):
    """Writes and syncs go on. The fault is in force from the first read that waits."""
    victim.switch(READS_HANG, True)
    try:
        cluster.wait("nothing was read", victim.was_hit)
        yield [victim]
        expect_unready(cluster, victim, ("its disk hangs", "threads are stuck"))  # Reads hold their threads, so both are true.
    finally:
        victim.switch(READS_HANG, False)


def fill(machine, leaving_bytes=0):
    with open(machine.disk / "filler", "ab") as filler:
        size, step = filler.tell(), 1 << 30
        while step >= 4096:
            try:
                if shutil.disk_usage(machine.disk).free - step >= leaving_bytes or not leaving_bytes:
                    os.posix_fallocate(filler.fileno(), size, step)
                    size += step
                    continue
            except OSError:
                pass
            step //= 2


def full_disk(cluster, victim, rng):
    victim.may_exit = True
    fill(victim)
    yield [victim]
    (victim.disk / "filler").unlink()


def filling_disks(cluster, victim, rng):
    """All disks fill up over some seconds, until only a part of their reserve is left. A table must still be dropped."""
    table = f"spare_{rng.randrange(1 << 32)}"
    create = f"CREATE TABLE IF NOT EXISTS {table} AS SELECT * FROM customers"
    cluster.wait("no table was made", lambda: cluster.ask(victim, create) is not None)
    for reserves in (3, 2, 1.5, 1.1, 1, 0.8):
        time.sleep(1)
        for machine in cluster.machines:
            fill(machine, reserves * RESERVE * shutil.disk_usage(machine.disk).total)
    yield cluster.machines
    if cluster.ask(victim, f"DROP TABLE {table}") is None:
        cluster.record.add("incident", node=victim.name, at=now(), what=f"on full disks, a DROP gave: {cluster.last_error}")
    for machine in cluster.machines:
        (machine.disk / "filler").unlink()


def empty_disk(cluster, victim, rng):
    cluster.settle()
    victim.kill()
    shutil.rmtree(victim.data)
    yield [victim]


def copy_directory(machine, to):
    machine.process.send_signal(signal.SIGSTOP)
    time.sleep(0.1)
    shell(f"cp -a {machine.data} {to}")
    machine.process.send_signal(signal.SIGCONT)
    return to


def put_back(machine, old):
    shell(f"rm -r {machine.data}; mv {old} {machine.data}; sync -f {machine.data}")


def restore_old_disks(cluster, victims, stop):
    """Copies the victims' directories, lets them work on for a while, stops nodes, and puts the copies back."""
    cluster.settle()
    old_disks = [copy_directory(victim, victim.image.with_suffix(".old")) for victim in victims]
    time.sleep(3)
    cluster.settle()
    cut_power(stop)
    for victim, old in zip(victims, old_disks):
        put_back(victim, old)
    return stop


def old_disk(cluster, victim, rng):
    yield restore_old_disks(cluster, [victim], [victim])


def restart_all_with_old_disk(cluster, victim, rng):
    yield restore_old_disks(cluster, [victim], cluster.machines)


def two_victims(cluster, rng):
    """One is the machine whose files `damaged_files` spoils, so that every file keeps a sound copy on a third."""
    return [cluster.machines[0], rng.choice(cluster.others(cluster.machines[0], cluster.leaving))]


def two_old_disks(cluster, victim, rng):
    victims = two_victims(cluster, rng)
    yield restore_old_disks(cluster, victims, victims)


def restart_all_with_two_old_disks(cluster, victim, rng):
    yield restore_old_disks(cluster, two_victims(cluster, rng), cluster.machines)


def restart_all_with_empty_disk(cluster, victim, rng):
    cluster.settle()
    cut_power(cluster.machines)
    shutil.rmtree(victim.data)
    yield cluster.machines


def old_disks_under_open_write(cluster, victim, rng):
    """The holders of a shard come back on old disks one at a time, between a transaction's INSERT and its COMMIT."""
    cluster.settle()
    holders = holders_of_a_shard(cluster, victim)
    writer = rng.choice(cluster.others(cluster.leaving, *holders) or cluster.others(cluster.leaving))
    holders = [holder for holder in holders if holder not in (writer, cluster.leaving)]
    old_disks = [copy_directory(holder, holder.image.with_suffix(".old")) for holder in holders]
    with cluster.clients.open_write(rng, writer.name):
        for holder, old in zip(holders, old_disks):
            cluster.settle()
            cut_power([holder])
            put_back(holder, old)
            cluster.await_answer(holder)
    yield holders


def make_clone(cluster, original):
    twin = cluster.spare_machine(original)
    copy_directory(original, twin.data)
    return twin


def await_exit(cluster, machine, saying):
    def has_ended():
        return not machine.is_running() and saying in machine.log.read_text().rpartition(" starting ")[2]

    cluster.wait(f"{machine.name} did not end with '{saying}'", has_ended)


def clone(cluster, victim, rng):
    """Another machine starts from a copy of a running node's disk. It must give up, and the node must go on."""
    twin = make_clone(cluster, victim)
    twin.start(cluster.machines)
    yield [victim]
    await_exit(cluster, twin, f"is running at {victim.listen}")
    twin.discard()


def clone_takes_over(cluster, victim, rng):
    """The clone starts while its original is cut off. Then each of the two gets half of the others, and has clients."""
    cluster.settle()
    victim = rng.choice(cluster.others(cluster.machines[0], cluster.leaving))  # The first one is asked how things stand.
    twin, others = make_clone(cluster, victim), cluster.others(victim)
    victim.may_exit = True
    next(cut_between([victim], [*others, twin]))
    twin.start(others)
    cluster.wait("the clone did not answer", lambda: cluster.ask(twin, "SELECT count(*) FROM countries"))
    cluster.addresses[twin.name] = twin.sql
    side = [victim, *rng.sample(others, len(others) // 2)]
    yield from cut_between(side, [*cluster.others(*side), twin])
    await_exit(cluster, victim, "is fenced")
    cluster.settle()
    del cluster.addresses[twin.name]
    twin.discard()


def damaged_files(cluster, victim, rng):
    # Always on one machine: nothing tells a client when damage has been repaired, and no system survives it on all replicas.
    victim = cluster.machines[0]
    files = sorted([*victim.data.rglob("*.parquet"), *victim.data.rglob("*.pack")])
    for path in rng.sample(files, min(len(files), 20)):
        with suppress(FileNotFoundError), open(path, "r+b") as file:
            size, how = os.fstat(file.fileno()).st_size, rng.choice(["flip", "flip", "truncate", "delete"])
            if how == "delete":
                path.unlink()
            elif how == "truncate":
                file.truncate(size // 2)
            elif size:
                at = rng.randrange(size)
                os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1 << rng.randrange(8)]), at)
    if rng.random() < 0.5:
        victim.kill()  # So that nothing it remembers hides the damage.
    yield [victim]


def damaged_catalog(cluster, victim, rng):
    """The node may refuse to start, and then gets an empty disk, as its operator would give it."""
    cluster.settle()
    victim = cluster.machines[0]
    victim.kill()
    path = max((path for path in (victim.data / "catalog").iterdir()), key=lambda path: path.stat().st_size)
    content = bytearray(path.read_bytes())
    used = [at for at in range(0, len(content), 61) if content[at]]
    for at in rng.sample(used, min(len(used), rng.choice([1, 10, 100]))):
        content[at] ^= 1 << rng.randrange(8)
    path.write_bytes(content)
    victim.may_exit = True
    victim.start(cluster.machines)
    yield [victim]
    cluster.wait("the node neither stopped nor answered", lambda: not victim.is_running() or cluster.ask(victim, "SELECT 1"))
    if not victim.is_running():
        shutil.rmtree(victim.data)


def clock_jump(cluster, victim, rng):
    victim.set_clock(rng.choice([-1, 1]) * rng.choice([30, 3600, 400 * 86400]))
    yield [victim]
    victim.set_clock(0)


def terminate(cluster, victim, rng):
    process, victim.process, start = victim.process, None, now()
    process.send_signal(signal.SIGTERM)
    with suppress(subprocess.TimeoutExpired):
        process.wait(60)
    cluster.record.add("stop", node=victim.name, at=start, seconds=now() - start, code=process.returncode)
    process.kill()
    process.wait()
    yield [victim]


def any_node(cluster, clients, rng):
    cluster.settle()  # As the documents ask of a rolling restart.
    return rng.choice(cluster.others(cluster.leaving))


def leader(cluster, clients, rng):
    cluster.settle()
    return cluster.leader()


def committing_leader(cluster, clients, rng):
    """Returns just after the COMMIT of a transaction of hundreds or thousands of files was sent."""
    victim = cluster.leader()
    clients.commits_large.clear()
    clients.wants_large.set()
    clients.commits_large.wait(30)
    time.sleep(rng.choice([0.003, 0.01, 0.03, 0.1]) * rng.uniform(0.5, 1.5))
    return victim


# Faults that choose their victim and their moment.
AIMED = [(terminate, any_node), (terminate, leader), *((fault, committing_leader) for fault in (kill, power_loss, pause, cut))]
FAULTS = [
    kill, pause, cut, cut_inbound, cut_outbound, cut_some_links, split, power_loss, power_loss_everywhere, failing_disk,
    full_disk, empty_disk, old_disk, restart_all_with_old_disk, restart_all_with_empty_disk, damaged_files,
    damaged_catalog, clock_jump, all_copies_down, all_copies_hidden, hung_disk,
    clone, clone_takes_over, old_disks_under_open_write, one_link, one_link_of_leader,
    two_old_disks, restart_all_with_two_old_disks, failed_syncs, failed_syncs_everywhere, hung_reads, filling_disks,
]  # fmt: skip
# Faults on two nodes at once. At most one of a pair is a cut, since a cut replaces any other.
OVERLAPS = [(pause, kill), (cut, power_loss), (hung_disk, kill), (full_disk, pause), (failed_syncs, cut_inbound)]
