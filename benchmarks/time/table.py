#!/usr/bin/env python3
"""Prints where the time of each phase went, as tables in Markdown.

    table.py results/*

Each folder is one machine's. It has `samples.jsonl.gz` from sample.py, `phases.jsonl` from phases.py, or both.
The machines' clocks must agree to a few hundredths of a second.
"""

import gzip
import json
import math
import re
import statistics
import sys
from bisect import bisect_left
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path
from typing import Any

Record = dict[str, Any]

# `other` is what no process of Shardline used: the kernel's own threads, tunnels and other programs.
SHARES = ["rows", "plans", "clients", "messages", "other", "disk", "stolen", "idle"]
FINISH = re.compile(
    r"\s*(?P<part>.*): half of (?P<nodes>\d+) at (?P<half>\S+) ms, 90% at (?P<most>\S+) ms, all at (?P<all>\S+) ms; "
    r"the last, (?P<last>.*)"
)
STAGE = re.compile(r"Stage (\d+): (\S+) ms")

# A part of a stage that ends sooner is left out.
LEAST_MILLIS = 100


class Machine:
    def __init__(self, file: Path) -> None:
        lines: list[Any] = []
        # The sampler may still be writing.
        with gzip.open(file, "rt") as text, suppress(EOFError):
            lines.extend(json.loads(line) for line in text if line.endswith("\n"))
        self.name, self.about, self.samples = file.parent.name, lines[0], lines[1:]
        self.times = [sample[0] for sample in self.samples]

    def used(self, start: float, end: float) -> dict[str, float]:
        """Between the first samples after these two moments. `all` is the time of all cores."""
        first, last = (min(bisect_left(self.times, moment), len(self.times) - 1) for moment in (start, end))
        chosen = self.samples[first + 1 : last + 1]
        used = {field: sum(sample[at] for sample in chosen) for at, field in enumerate(self.about["fields"], 1)}
        used["all"] = (self.times[last] - self.times[first]) * 1000 * self.about["cores"]
        used["other"] = used["all"] - sum(used[share] for share in SHARES if share != "other")
        return used


def ranked(values: list[float], share: float) -> float:
    return sorted(values)[math.ceil(share * len(values)) - 1]


def show(*cells: object) -> None:
    print("| " + " | ".join(map(str, cells)) + " |")


def heading(*cells: str) -> None:
    print()
    show(*cells)
    show(*("---" for _ in cells))


def shares(phases: dict[str, list[Record]], machines: list[Machine]) -> None:
    """A phase that many machines recorded is followed up to their 90%, and any other to its end."""
    heading("phase", "s", *(f"{share} %" for share in SHARES), "least idle", "core-s", "MB sent", "MB written")
    for name, records in phases.items():
        start, runs = min(record["start"] for record in records), records[0]["runs"]
        end = ranked([record["end"] for record in records], 0.9)
        each = {machine.name: used for machine in machines if (used := machine.used(start, end))["all"]}
        if not each:
            continue
        total: Counter[str] = Counter()
        for used in each.values():
            total.update(used)
        idle, busiest = min((used["idle"] / used["all"], machine) for machine, used in each.items())
        show(
            name,
            f"{(end - start) / runs:.2f}",
            *(f"{100 * total[share] / total['all']:.0f}" for share in SHARES),
            f"{busiest}: {100 * idle:.0f}%",
            f"{(total['rows'] + total['plans'] + total['messages']) / 1000 / runs:.1f}",
            *(f"{total[field] / 1000 / runs:.0f}" for field in ("sent_kb", "written_kb")),
        )


def machines_finishing(phases: dict[str, list[Record]], machines: list[Machine]) -> None:
    probes = {machine.name: machine.about["probe_seconds"] for machine in machines}
    median = statistics.median(probes.values())
    print(f"\nFixed work took from {min(probes.values()) / median:.2f} to {max(probes.values()) / median:.2f} times")
    print("as long as on the median machine.")
    heading("phase", "machines", "half, s", "90%", "last", "the last, and its time for fixed work")
    for name, records in phases.items():
        if len(records) > 1:
            start, last = min(record["start"] for record in records), max(records, key=lambda record: record["end"])
            times = (ranked([record["end"] - start for record in records], share) for share in (0.5, 0.9, 1))
            speed = probes.get(last["machine"], math.nan) / median
            show(name, len(records), *(f"{seconds:.1f}" for seconds in times), f"{last['machine']}: {speed:.2f}")


def nodes_finishing(phases: dict[str, list[Record]]) -> None:
    heading("phase", "stage", "its ms", "part", "nodes", "half, ms", "90%", "last", "the last")
    for name, records in phases.items():
        stage: tuple[str, ...] = ()
        for line in records[0].get("plan", []):
            if found := STAGE.match(line):
                stage = found.groups()
            elif (found := FINISH.match(line)) and float(found["all"]) >= LEAST_MILLIS:
                show(name, *stage, *found.groups())


def main() -> None:
    folders = [Path(folder) for folder in sys.argv[1:]]
    machines = [Machine(file) for folder in folders for file in folder.glob("samples.jsonl.gz")]
    records = [
        json.loads(line) | {"machine": folder.name}
        for folder in folders
        for file in folder.glob("phases.jsonl")
        for line in file.read_text().splitlines()
    ]
    phases: dict[str, list[Record]] = defaultdict(list)
    for record in sorted(records, key=lambda record: record["start"]):
        phases[record["name"]].append(record)
    shares(phases, machines)
    machines_finishing(phases, machines)
    nodes_finishing(phases)


if __name__ == "__main__":
    main()
