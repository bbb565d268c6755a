"""The verdict on what features.py records, beyond its rows, which snapshots.py judges like all others."""

import ledger

READS = ("ledger read", "cursor", "flight read", "read only")
COMMANDS = ("load command", "backup")
KINDS = {*READS, *COMMANDS, "binary copy", "savepoints", "flight ingest", "flight transaction", "large", "ledger write"}
KINDS |= {"alter", "user", "cancel"}
FORBIDDEN = ("old password", "demoted", "dropped", "dropped, new login")
STOPPED_WITHIN_S = 15 + 4  # The grace, and what is promised after it.
CANCELED_WITHIN_S = 30


def overlap(a, b):
    return a["start"] <= b["end"] and b["start"] <= a["end"]


def gather_cursors(operations):
    """A cursor that was read to its end counts as the answer of its DECLARE."""
    for operation in operations:
        fetched = []
        for statement in operation["statements"]:
            if statement["sql"].startswith("DECLARE"):
                declare, fetched = statement, []
            elif statement["sql"].startswith("FETCH") and "rows" in statement:
                fetched += statement["rows"]
                if statement["sql"].startswith("FETCH ALL"):
                    declare["rows"] = fetched


def redistributes(operation):
    return any("SET DISTRIBUTED" in statement["sql"] for statement in operation["statements"])


def is_expected(operation, operations):
    """Whether the documents promise this failure even without a fault."""
    kind = operation["kind"]
    if operation.get("sqlstate") == "40001":
        rivals = [other for other in operations if overlap(operation, other) and other["outcome"] != "failed"]
        if kind == "ledger write":
            return any(map(redistributes, rivals))
        return kind == "bump" or (redistributes(operation) and any(other["kind"] == "ledger write" for other in rivals))
    return any(statement.get("has_bad_row") for statement in operation["statements"])


def check_statements(operations, broken):
    for operation in operations:
        kind, statements = operation["kind"], operation["statements"]
        if kind in ("alter", "ledger read", "ledger write"):
            if (operation.get("sqlstate") or "")[:2] in ("42", "3F", "2B"):
                broken("half a schema change", operation, operation["error"])
            for statement in statements:
                if statement["sql"] in (ledger.COLUMNS, ledger.DISTRIBUTION) and "rows" in statement:
                    if statement["rows"] != ledger.described(n := ledger.number_read(statements))[statement["sql"]]:
                        broken("half a schema change", operation, f"after {n} changes the table is {statement['rows'][:5]}")
        for statement in statements:
            if "count" in statement and (statement.get("has_bad_row") or statement.get("fails_with") != statement.get("sqlstate")):
                broken("missing error", operation, statement["sql"][:120])
            if kind in COMMANDS and statement.get("gave_up"):
                broken("late error", operation, operation["error"])


def may_be_cut_off(attempt, changes, faults):
    """A fault hit its node, or parted that from the majority, whose side is that of the node which acknowledged the change."""
    since_change = {"start": attempt["changed"], "end": attempt["end"]}
    during = [fault for fault in faults if overlap(since_change, fault)]
    own = [change for change in changes if attempt["changed"] <= change["start"] <= attempt["start"]]
    # A node that has lost power acknowledges nothing from `broken` to `undone`, so only the cut form of all_copies_down counts.
    is_parted = any(
        fault["kind"] in ("split", "all_copies_down") and change["node"] in fault["nodes"] and fault["broken"] <= change["end"] <= fault["undone"]
        for fault in during
        for change in own
    )
    return is_parted or any(attempt["node"] in fault["nodes"] for fault in during)


def check_access(attempts, changes, faults, broken):
    for attempt in attempts:
        if attempt["what"] in FORBIDDEN:
            if "error" not in attempt:
                broken("rights outlived", attempt, f"{attempt['what']}: {attempt['user']} ran {attempt['sql']}")
        # A node that is cut off goes by the passwords that it last knew.
        elif "password authentication failed" in attempt.get("error", "") or attempt.get("sqlstate") in ("28P01", "28000", "42501"):
            if not may_be_cut_off(attempt, changes, faults):
                broken("rights not granted", attempt, f"{attempt['what']}: {attempt['error']}")


def check_cancels(cancels, faults, broken):
    for cancel in cancels:
        is_hit = any(cancel["node"] in fault["nodes"] and overlap(cancel, fault) for fault in faults)
        wait_s = cancel["end"] - cancel["acknowledged"]
        if not is_hit and (not cancel["has_ended"] or cancel["sqlstate"] != "57014" or wait_s > CANCELED_WITHIN_S):
            broken("not canceled", cancel, f"{cancel['sqlstate']} after {wait_s:.1f} s")


def check_stops(stops, operations, faults, drains, broken, figures):
    for stop in stops:
        if stop["code"] != 0 or stop["seconds"] > STOPPED_WITHIN_S:
            broken("unclean stop", stop, f"exit code {stop['code']} after {stop['seconds']:.1f} s")
    for operation in operations:
        during = [fault for fault in faults if overlap(operation, fault)]
        is_drained = operation["end"] >= drains.get(operation["node"], float("inf"))
        if during and not is_drained and all(f["kind"] == "terminate" and operation["node"] not in f["nodes"] for f in during):
            figures["operations on other nodes during a SIGTERM"] += 1
            if operation["outcome"] != "ok" and not is_expected(operation, operations):
                broken("failure during SIGTERM", operation, operation["error"])


def check(of, operations, drains, broken, figures):
    faults = of("fault")
    check_statements(operations, broken)
    check_access(of("access"), [o for o in operations if o["kind"] == "user"], faults, broken)
    check_cancels(of("canceled"), faults, broken)
    check_stops(of("stop"), operations, faults, drains, broken, figures)
    for wire in of("wire"):
        figures[f"packets with readable names, on {'encrypted' if wire['is_encrypted'] else 'plain'} links"] += wire["readable"]
        if wire["is_encrypted"] and wire["readable"]:
            broken("readable traffic", wire, f"{wire['readable']} of {wire['packets']} packets")
    figures.update(f"access: {attempt['what']}" for attempt in of("access"))
    figures["queries canceled"] = len(of("canceled"))
    for operation in operations:
        if operation["kind"] in KINDS and operation["statements"]:
            figures[f"of kind {'redistribute' if redistributes(operation) else operation['kind']}: {operation['outcome']}"] += 1
        if operation["kind"] == "large" and (commit := (operation["statements"] or [{}])[-1]).get("sql") == "COMMIT":
            if any(f.get("aim") == "committing_leader" and commit["start"] <= f["broken"] <= commit["end"] for f in faults):
                figures[f"large commits under way as the leader failed: {operation['outcome']}"] += 1
