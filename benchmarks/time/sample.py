#!/usr/bin/env python3
"""Writes down what this machine does, ten times a second, until it is stopped. It needs only Python and Linux.

    sample.py machine7.jsonl.gz &

The first line describes the machine. Each other has the time, and what was used since the line before it, as FIELDS lists.
"""

import gzip
import json
import os
import signal
import sys
import time
import zlib
from collections import Counter
from pathlib import Path

PERIOD_SECONDS = 0.1
SAMPLES_PER_FLUSH = 10

# Times are in milliseconds, over all cores. `rows`, `plans` and `messages` divide the nodes' threads by their names.
FIELDS = ["rows", "plans", "messages", "clients", "sampler", "disk", "idle", "stolen", "sent_kb", "written_kb"]
THREADS = {"short": "rows", "heavy": "rows", "session": "plans"}
TICK_MILLIS = 1000 / os.sysconf("SC_CLK_TCK")


def kind_of(pid: str) -> str | None:
    words = Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0")
    if b"shardline" not in os.path.basename(words[0]):
        return None
    return "node" if words[1] == b"node" else "clients"


class Threads:
    """The CPU time of Shardline's threads. Their files stay open, which makes a sample several times cheaper."""

    def __init__(self) -> None:
        self.processes: dict[str, str] = {}
        self.files: dict[str, tuple[int, str]] = {}
        self.nanos: Counter[str] = Counter()

    def find_processes(self) -> None:
        self.processes = {}
        for pid in filter(str.isdigit, os.listdir("/proc")):
            try:
                if kind := kind_of(pid):
                    self.processes[pid] = kind
            except OSError:
                continue

    def find_threads(self) -> None:
        for pid, kind in self.processes.items():
            try:
                for tid in set(os.listdir(f"/proc/{pid}/task")) - self.files.keys():
                    name = Path(f"/proc/{pid}/task/{tid}/comm").read_text().strip()
                    field = THREADS.get(name, "messages") if kind == "node" else kind
                    self.files[tid] = (os.open(f"/proc/{pid}/task/{tid}/schedstat", os.O_RDONLY), field)
            except OSError:
                continue

    def used(self) -> dict[str, float]:
        self.find_threads()
        millis = dict.fromkeys(["rows", "plans", "messages", "clients"], 0.0)
        for tid, (file, field) in list(self.files.items()):
            try:
                nanos = int(os.pread(file, 64, 0).split()[0])
            except OSError:
                os.close(self.files.pop(tid)[0])
                del self.nanos[tid]
                continue
            millis[field] += (nanos - self.nanos[tid]) / 1e6
            self.nanos[tid] = nanos
        return millis


def machine_totals() -> dict[str, float]:
    with open("/proc/stat") as stat:
        ticks = [int(word) * TICK_MILLIS for word in stat.readline().split()[1:]]
    links = [line.split() for line in Path("/proc/net/dev").read_text().replace(":", " ").splitlines()[2:]]
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    return {
        "sampler": time.process_time() * 1000,
        "idle": ticks[3],
        "disk": ticks[4],
        "stolen": ticks[7],
        # A tunnel or a bond counts the same bytes on two links.
        "sent_kb": max((int(link[9]) for link in links if link[0] != "lo"), default=0) / 1000,
        "written_kb": max((int(disk[9]) for disk in disks), default=0) * 512 / 1000,
    }


def probe_seconds() -> float:
    """The CPU time of a fixed piece of work, by which machines are compared."""
    text = " ".join(str(number * number % 99991) for number in range(200_000)).encode()
    started = time.thread_time()
    zlib.compress(text)
    return time.thread_time() - started


def main() -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    threads, probe = Threads(), min(probe_seconds() for _ in range(3))
    threads.find_processes()
    threads.used()
    before, count = machine_totals(), 0
    with gzip.open(sys.argv[1], "wt") as output:
        print(json.dumps({"cores": os.cpu_count(), "probe_seconds": probe, "fields": FIELDS}), file=output)
        while True:
            time.sleep(PERIOD_SECONDS - time.time() % PERIOD_SECONDS)
            now, totals = time.time(), machine_totals()
            used = threads.used() | {field: totals[field] - before[field] for field in totals}
            print(json.dumps([round(now, 3), *(round(used[field], 1) for field in FIELDS)]), file=output)
            before, count = totals, count + 1
            if count % SAMPLES_PER_FLUSH == 0:
                output.flush()
                threads.find_processes()


if __name__ == "__main__":
    main()
