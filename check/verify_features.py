"""The verdict on what features.py records, beyond its rows, which snapshots.py judges like all others."""

import ledger

READS = ("ledger read", "cursor", "flight read", "read only")
COMMANDS = ("load command", "backup")
KINDS = {*READS, *COMMANDS, "binary copy", "savepoints", "flight ingest", "flight transaction", "large", "ledger write"}
KINDS |= {"alter", "user", "cancel"}
FORBIDDEN = ("old password", "demoted", "dropped", "dropped, new login")
FORBIDDEN_LOGINS = ("old password", "dropped, new login")
CUTS = ("cut", "cut_inbound", "cut_outbound", "cut_some_links", "split")
LOGIN_WAIT_S = 7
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


def excludes_writers(operation):
    """Of the ledger's changes, only a new column goes with a concurrent write."""
    renames = any(word in statement["sql"] for statement in operation["statements"] for word in (" RENAME ", " SET SCHEMA "))
    return renames or redistributes(operation)


def is_expected(operation, operations):
    """Whether the documents promise this failure even without a fault."""
    kind = operation["kind"]
    if operation.get("sqlstate") == "40001":
        rivals = [other for other in operations if overlap(operation, other) and other["outcome"] != "failed"]
        if kind == "ledger write":
            return any(map(excludes_writers, rivals))
        return kind == "bump" or (excludes_writers(operation) and any(other["kind"] == "ledger write" for other in rivals))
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


def is_refused(event):
    return "password authentication failed" in event.get("error", "") or event.get("sqlstate") in ("28P01", "28000", "42501")


def may_get_no_answer(attempt, faults, drains):
    """Only a node that cannot ask the catalog's leader may admit a client by an old password."""
    since_change = {"start": attempt["changed"], "end": attempt["admitted"]}
    is_drained = attempt["admitted"] >= drains.get(attempt["node"], float("inf"))
    has_waited = attempt["admitted"] - attempt["start"] >= LOGIN_WAIT_S
    return is_drained or has_waited or any(overlap(since_change, fault) for fault in faults)


def check_access(attempts, operations, faults, drains, broken):
    for attempt in attempts:
        if attempt["what"] in FORBIDDEN:
            if "error" not in attempt:
                broken("rights outlived", attempt, f"{attempt['what']}: {attempt['user']} ran {attempt['sql']}")
            elif attempt["what"] in FORBIDDEN_LOGINS and "admitted" in attempt and not may_get_no_answer(attempt, faults, drains):
                broken("rights outlived", attempt, f"{attempt['what']}: {attempt['user']} was admitted")
        elif "error" in attempt and not is_refused(attempt) and attempt["end"] < drains.get(attempt["node"], float("inf")):
            if not any(overlap(attempt, fault) for fault in faults):
                broken("rights not granted", attempt, f"{attempt['what']}, with no fault: {attempt['error']}")
    # No fault excuses these: a node that cannot tell must say 58000. The operations are the admin's.
    for event in [attempt for attempt in attempts if attempt["what"] not in FORBIDDEN] + operations:
        if is_refused(event):
            broken("rights not granted", event, f"{event.get('what', 'the admin')}: {event['error']}")


def check_logins(events, faults, drains, broken):
    """A client gives a login 10 seconds. A node that runs must answer by then, even if it is cut off."""
    for event in events:
        if "connection timeout expired" in event.get("error", "") and event["end"] < drains.get(event["node"], float("inf")):
            if all(fault["kind"] in CUTS for fault in faults if event["node"] in fault["nodes"] and overlap(event, fault)):
                broken("late login", event, event["error"])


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
    check_access(of("access"), operations, faults, drains, broken)
    check_logins(of("access") + operations, faults, drains, broken)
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
