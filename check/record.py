"""A record is a directory of .jsonl files. Each line is an event: an operation, a fault, a memory peak or an incident."""

import json
import threading
import time
from pathlib import Path

EPOCH = time.time() - time.monotonic()


def now():
    """Unix time that never steps back."""
    return EPOCH + time.monotonic()


class Record:
    def __init__(self, path):
        Path(path).parent.mkdir(parents=True, exist_ok=True)
        self.file = open(path, "a")
        self.lock = threading.Lock()

    def add(self, event, **fields):
        line = json.dumps({"event": event, **fields}, separators=(",", ":"))
        with self.lock:
            print(line, file=self.file, flush=True)


def read(directory):
    return [json.loads(line) for path in sorted(Path(directory).rglob("*.jsonl")) for line in path.open()]
