"""What the tests of ADBC and of Flight share."""

import contextlib
import re
import threading
import time
from pathlib import Path

from psycopg.conninfo import conninfo_to_dict

BUDGET = 128 << 20


def credentials(node):
    given = conninfo_to_dict(node["dsn"])
    return {"username": given["user"], "password": given.get("password", "none")}


def eventually(holds):
    while not holds():
        time.sleep(0.02)


@contextlib.contextmanager
def within_budget(cluster):
    """Samples each node's anonymous resident memory, as the kernel reports it."""
    files, samples, done = [Path(f"/proc/{node['pid']}/status") for node in cluster.nodes], [], threading.Event()

    def sample():
        while not done.wait(0.005):
            samples.extend(int(re.search(r"RssAnon:\s*(\d+)", file.read_text())[1]) << 10 for file in files)

    sampler = threading.Thread(target=sample)
    sampler.start()
    try:
        yield
    finally:
        done.set()
        sampler.join()
    print(f"peak: {max(samples) >> 20} MiB")
    assert max(samples) < BUDGET
