"""Breaches that the README lists as known issues. Each shows only in some runs, so it is reported, and fails none."""

from typing import NamedTuple

PREFIX = "known bug: "


class Bug(NamedTuple):
    verdict: str
    fault: str
    error: str = ""  # A part of the error's text.
    kind: str = ""  # Of the operation, if it matters.
    is_on_hit_node: bool = True


BUGS = [
    Bug("late error", "starved"),
    Bug("late error", "starved_leader"),
    Bug("late error", "all_copies_down", "has no reachable replica"),
    Bug("no answer", "most_disks_hung", kind="replicated", is_on_hit_node=False),
]


def explain(verdict, event, faults):
    """Whether a known bug accounts for this verdict on an event that overlapped these faults."""
    return any(
        (bug.verdict, bug.fault) == (verdict, fault["kind"])
        and bug.error in event.get("error", "")
        and bug.kind in ("", event.get("kind"))
        and (event.get("node") in fault["nodes"] or not bug.is_on_hit_node)
        for bug in BUGS
        for fault in faults
    )
