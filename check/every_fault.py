"""Makes every kind of fault once, and judges the records. To save time, as many clusters as the cores allow run side by side, each with a share."""

import argparse
import os
import random
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import record
from schedule import STEPS

OVERHEAD_S = 8  # What a fault takes beside the time for which it is held, roughly.
CORES_PER_CLUSTER = 3  # With its clients, one keeps over two busy. The promised times assume that it gets them.


def shares(clusters, rng):
    """About equally long."""
    dealt = [[] for _ in range(clusters)]
    for step in sorted(rng.sample(list(STEPS.values()), len(STEPS)), key=lambda step: -step.least_hold_s):
        min(dealt, key=lambda share: sum(step.least_hold_s + OVERHEAD_S for step in share)).append(step)
    return [[step.name for step in share] for share in dealt]


def unreached(events):
    return sorted(STEPS.keys() - {event["step"] for event in events if event["event"] == "fault"})


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to run.py.")
    parser.add_argument("--record", type=Path, required=True, help="a new directory, which gets one record for each cluster")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--clusters", type=int, default=6)
    args, options = parser.parse_known_args()
    args.record.mkdir(parents=True)

    def run(number, share):
        command = [sys.executable, Path(__file__).with_name("run.py"), "--once", "--faults", ",".join(share), *options]
        command += ["--record", args.record / str(number), "--seed", str(args.seed * args.clusters + number)]
        with open(args.record / f"{number}.txt", "w") as file:
            return subprocess.run(command, stdout=file, stderr=file).returncode

    with ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // CORES_PER_CLUSTER)) as pool:
        codes = list(pool.map(run, range(args.clusters), shares(args.clusters, random.Random(args.seed))))
    for output in (args.record / f"{number}.txt" for number in range(args.clusters)):
        print(f"--- {output} ---\n{output.read_text()}")
    missing = unreached(record.read(args.record))
    print(f"These faults were not made: {', '.join(missing)}" if missing else f"All {len(STEPS)} faults were made.")
    sys.exit(int(any(codes) or bool(missing)))
