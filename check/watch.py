"""Records a node's peak of anonymous resident memory. As a program: watch.py FILE NAME BUDGET_MIB COMMAND..."""

import re
import signal
import subprocess
import sys
import time
from pathlib import Path

from record import Record, now

SAMPLE_S = 0.02


def anonymous_bytes(pid):
    found = re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())
    return int(found[1]) * 1024 if found else 0


def watch(process, node, budget_bytes, record):
    """Returns when the process has ended. Each new peak is recorded at once, since the watcher may lose power too."""
    peak = 0
    while process.poll() is None:
        try:
            used = anonymous_bytes(process.pid)
        except OSError:
            continue
        if used > peak:
            peak = used
            record.add("memory", node=node, at=now(), bytes=used, budget_bytes=budget_bytes)
        time.sleep(SAMPLE_S)


if __name__ == "__main__":
    path, name, budget_mib, *command = sys.argv[1:]
    record, process = Record(path), subprocess.Popen(command)
    terminated = []
    signal.signal(signal.SIGTERM, lambda *_: (terminated.append(now()), process.terminate()))
    watch(process, name, int(budget_mib) << 20, record)
    if terminated:
        record.add("stop", node=name, at=terminated[0], seconds=now() - terminated[0], code=process.returncode)
    else:
        record.add("incident", node=name, at=now(), what=f"exited by itself with {process.returncode}")
