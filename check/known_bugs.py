"""Breaches that docs/known-issues.md lists. Each shows only in some runs, so it is reported, and fails none."""

from typing import NamedTuple

PREFIX = "known bug: "


class Bug(NamedTuple):
    verdict: str
    fault: str  # It must have hit the client's own node.
    outlasts_s: float  # How long after the fault's end the operation's last statement may end.


BUGS = [
    Bug("late error", "starved", 30),
    Bug("late error", "starved_leader", 30),
]


def explain(verdict, event, faults):
    """Whether a known bug accounts for this verdict on an event that overlapped these faults."""
    return any(
        (bug.verdict, bug.fault) == (verdict, fault["kind"])
        and event.get("node") in fault["nodes"]
        and all(last["end"] - fault["undone"] <= bug.outlasts_s for last in event["statements"][-1:])
        for bug in BUGS
        for fault in faults
    )
