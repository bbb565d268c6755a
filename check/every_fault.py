"""Makes every kind of fault once, and judges the records. To save time, several clusters run side by side, each with a share."""

import argparse
import random
import subprocess
import sys
from pathlib import Path

import record
from schedule import STEPS

OVERHEAD_S = 8  # What a fault takes beside the time for which it is held, roughly.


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
    runs = []
    for number, share in enumerate(shares(args.clusters, random.Random(args.seed))):
        command = [sys.executable, Path(__file__).with_name("run.py"), "--once", "--faults", ",".join(share), *options]
        command += ["--record", args.record / str(number), "--seed", str(args.seed * args.clusters + number)]
        with open(output := args.record / f"{number}.txt", "w") as file:
            runs.append((subprocess.Popen(command, stdout=file, stderr=file), output))
    codes = [process.wait() for process, _ in runs]
    for _, output in runs:
        print(f"--- {output} ---\n{output.read_text()}")
    missing = unreached(record.read(args.record))
    print(f"These faults were not made: {', '.join(missing)}" if missing else f"All {len(STEPS)} faults were made.")
    sys.exit(int(any(codes) or bool(missing)))
