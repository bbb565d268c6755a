"""Records how the machine itself does while CI runs: host.py FOLDER. It prints one line of JSON a second.

A failure beside a pause of seconds has other causes than one on a calm machine. FOLDER is on the disk to probe.
"""

import json
import os
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path

NAP_S = 0.05
SYNC_EVERY_S = 1.0


class Probe:
    """Repeats an action on a thread of its own, and keeps the longest time by which a round was late."""

    def __init__(self, action: Callable[[], None], rest_s: float) -> None:
        self.due, self.longest_s = time.monotonic() + rest_s, 0.0
        threading.Thread(target=self.repeat, args=[action, rest_s], daemon=True).start()

    def repeat(self, action: Callable[[], None], rest_s: float) -> None:
        while True:
            self.due = time.monotonic() + rest_s
            time.sleep(rest_s)
            action()
            self.longest_s = max(self.longest_s, time.monotonic() - self.due)

    def take(self) -> float:
        """Since the last call. A round that has not ended counts too."""
        longest_s, self.longest_s = max(self.longest_s, time.monotonic() - self.due), 0.0
        return longest_s


def lost_seconds() -> dict[str, float]:
    """Since the machine started: what a hypervisor took of the average core, and how long some task waited for what."""
    ticks = int(Path("/proc/stat").read_text().split()[8])
    lost = {"steal": ticks / os.sysconf("SC_CLK_TCK") / (os.cpu_count() or 1)}
    for resource in ("cpu", "io", "memory"):
        try:
            lost[resource] = int(Path("/proc/pressure", resource).read_text().split()[4].removeprefix("total=")) / 1e6
        except OSError:  # Not every kernel counts pressure.
            pass
    return lost


def main(folder: str) -> None:
    file = tempfile.TemporaryFile(dir=folder)

    def sync() -> None:
        os.pwrite(file.fileno(), bytes(4096), 0)
        os.fdatasync(file.fileno())

    probes = {"pause": Probe(lambda: None, NAP_S), "sync": Probe(sync, SYNC_EVERY_S)}
    parent, start, before = os.getppid(), time.time(), lost_seconds()
    while os.getppid() == parent:
        time.sleep(1)
        end, after = time.time(), lost_seconds()
        figures = {name: after[name] - before[name] for name in after} | {n: it.take() for n, it in probes.items()}
        print(json.dumps({"start": start, "end": end} | figures), flush=True)
        start, before = end, after


if __name__ == "__main__":
    main(sys.argv[1])
