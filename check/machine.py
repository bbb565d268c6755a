"""A node on a pretended machine: its own network namespace, its own ext4 disk, and its own clock."""

import fcntl
import glob
import mmap
import os
import struct
import subprocess
import threading
import urllib.error
import urllib.request
from pathlib import Path

from frontends import FLIGHT_PORT
from record import now
from watch import watch

BUDGET_MIB = 128
SECRET = "/run/secret"
DISK_BYTES = 1536 << 20
# ext4's own means of testing power loss: stop all I/O at once, and write neither data nor journal.
EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2
DISK_FAULTS = "/run/disk_faults.so"
READS_HANG, SYNCS_FAIL, CALLS_HIT = range(3)  # The switches of disk_faults.c.


def shell(script):
    subprocess.run(["sh", "-ec", script], check=True)


def make_network():
    shell("""mount -t tmpfs run /run; ip link set lo up
        ip link add name switch type bridge; ip addr add 10.9.0.254/24 dev switch; ip link set switch up""")


def build_disk_faults():
    subprocess.run(["cc", "-shared", "-fPIC", "-o", DISK_FAULTS, Path(__file__).with_name("disk_faults.c"), "-ldl"], check=True)


class Machine:
    def __init__(self, number, binary, disks, logs, record, encrypts):
        self.name, self.ip = f"n{number}", f"10.9.0.{number}"
        self.listen, self.sql = f"{self.ip}:7433", f"{self.ip}:5433"
        self.binary, self.record, self.log = binary, record, logs / f"{self.name}.log"
        self.disk, self.image, self.clock = (disks / f"{self.name}{end}" for end in ("", ".img", ".clock"))
        self.data = self.disk / "data"
        self.process, self.encrypts = None, encrypts
        self.role = self.name  # What its node calls itself. A clone has its original's configuration.
        self.inline_limit = ["256KiB", "0", "4KiB"][number % 3]  # So that faults meet small writes with files and without.
        self.may_exit = False  # A node may stop by itself when its disk fails or it has a clone, and at no other time.
        self.set_clock(0)
        self.switch_file = disks / f"{self.name}.switches"
        self.switch_file.write_bytes(bytes(mmap.PAGESIZE))
        with self.switch_file.open("r+b") as file:
            self.switches = memoryview(mmap.mmap(file.fileno(), 0)).cast("Q")
        name = self.name
        shell(f"""ip netns add {name}; ip link add name {name} type veth peer name eth0 netns {name}
            ip link set {name} master switch up; ip -n {name} addr add {self.ip}/24 dev eth0
            ip -n {name} link set eth0 up; ip -n {name} link set lo up
            truncate -s {DISK_BYTES} {self.image}; mkfs.ext4 -q -m 0 {self.image}; mkdir {self.disk}""")
        self.mount()

    def mount(self):
        shell(f"mount -o loop,discard,noinit_itable {self.image} {self.disk}")

    def start(self, peers):
        command = ["nsenter", f"--net=/run/netns/{self.name}", "env"]
        command += [f"LD_PRELOAD={glob.glob('/usr/lib/*/faketime/libfaketimeMT.so.1')[0]} {DISK_FAULTS}"]
        command += [f"CHECK_SWITCHES={self.switch_file}"]
        command += [f"FAKETIME_TIMESTAMP_FILE={self.clock}", "FAKETIME_CACHE_DURATION=1", "DONT_FAKE_MONOTONIC=1"]
        command += ["FAKETIME_FORCE_MONOTONIC_FIX=0"]  # With that fix, timed waits return at once and threads spin.
        if self.inline_limit == "4KiB":  # Its longer writes are inlined too, and it has others make the files of its flushes.
            command += ["SHARDLINE_WIDE_SHARDS=8"]
        command += [self.binary, "node", "--name", self.role, "--domain", self.role, "--data", self.data]
        command += ["--listen", self.listen, "--sql", self.sql, "--memory", f"{BUDGET_MIB}MiB", "--threads", "2"]
        command += ["--secret-file", SECRET, "--flight", f"{self.ip}:{FLIGHT_PORT}", "--http", f"{self.ip}:8433"]
        command += ["--encrypt"] if self.encrypts else ["--plaintext", "nodes"]
        command += ["--move-rate", "2MiB"]  # Slow enough for faults to fall inside moves.
        command += ["--inline-limit", self.inline_limit]
        command += ["--join", ",".join(peer.listen for peer in peers if peer is not self)] if peers else ["--init"]
        with self.log.open("a") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log)
        threading.Thread(target=self.watch, args=[self.process], daemon=True).start()

    def watch(self, process):
        watch(process, self.name, BUDGET_MIB << 20, self.record)
        if process is self.process and not self.may_exit:
            self.record.add("incident", node=self.name, at=now(), what=f"exited by itself with {process.returncode}")

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def page(self, path):
        """Its text, whatever its status, or else why there is none."""
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{self.ip}:8433/{path}", timeout=2) as page:
                return page.read().decode()
        except urllib.error.HTTPError as refusal:
            return refusal.read().decode()
        except OSError as error:
            return str(error)

    def leads(self):
        return "\nshardline_catalog_leader 1" in self.page("metrics")

    def kill(self):
        process, self.process = self.process, None
        if process:
            self.record.add("kill", node=self.name, at=now())
            process.kill()
            process.wait()

    def stop_disk(self):
        """Drops every write that was not synced. All I/O then fails, until `remount`."""
        directory = os.open(self.disk, os.O_RDONLY)
        fcntl.ioctl(directory, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        os.close(directory)

    def switch(self, which, is_on):
        self.switches[CALLS_HIT] = 0
        self.switches[which] = self.disk.stat().st_dev if is_on else 0

    def was_hit(self):
        """Whether a call has met the switch that is on."""
        return self.switches[CALLS_HIT] > 0

    def remount(self):
        shell(f"umount {self.disk}")
        self.mount()

    def discard(self):
        self.kill()
        shell(f"umount {self.disk}; rm {self.image}; ip link set {self.name} down")

    def set_clock(self, offset_s):
        fresh = self.clock.with_suffix(".new")
        fresh.write_text(f"{offset_s:+d}\n")
        fresh.replace(self.clock)

    def ignore(self, others, longer_than=0):
        """Silently drops what the others send here, in place of any earlier cut. Clients still get through."""
        rules = "".join(f"ip saddr {other.ip} meta length > {longer_than} drop; " for other in others)
        script = f"flush ruleset\ntable ip cut {{ chain input {{ type filter hook input priority 0; {rules} }}; }}\n"
        subprocess.run(["nsenter", f"--net=/run/netns/{self.name}", "nft", "-f", "-"], input=script.encode(), check=True)
