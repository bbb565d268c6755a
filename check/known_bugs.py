"""Breaches that the README lists as known issues. Each shows only in some runs, so it is reported, and fails none."""

from typing import NamedTuple

PREFIX = "known bug: "


class Bug(NamedTuple):
    verdict: str
    fault: str  # It must have hit the client's own node.


BUGS = [
    Bug("late error", "starved"),
    Bug("late error", "starved_leader"),
]


def explain(verdict, event, faults):
    """Whether a known bug accounts for this verdict on an event that overlapped these faults."""
    return any(
        (bug.verdict, bug.fault) == (verdict, fault["kind"])
        and event.get("node") in fault["nodes"]
        for bug in BUGS
        for fault in faults
    )
