"""Checks records against the promises in promises.md: verify.py DIRECTORY... Exits with 1 if one is broken."""

import itertools
import sys
from collections import Counter, defaultdict

import known_bugs
import record
import snapshots
import verify_features
import workload

ERROR_WITHIN_S = 30
AVOIDED_WITHIN_S = 10
ENDS_WITHIN_S = 5  # For the work of a short statement, once it goes around the node.
# The faults whose node must be avoided, and what a breach is called.
UNWELL = dict.fromkeys(["hung_disk", "hung_reads"], "waited for a hung disk") | dict.fromkeys(
    ["large_packets_lost", "large_packets_of_leader_lost", "full_disk_of_busy_leader", "starved", "starved_leader"],
    "waited for an unwell node",
)
# For how long a statement on one of these faults' nodes may go without an answer or an error.
ANSWER_WITHIN_S = {"hung_disk": 20, "hung_reads": 20} | dict.fromkeys(
    ["most_disks_hung", "large_packets_lost", "large_packets_of_leader_lost", "full_disk_of_busy_leader"], ERROR_WITHIN_S
)
LEAST_AVAILABILITY = 0.99
KINDS = {"read", "wide", "bump", "load", "correction", "replicated", "insert", "insert select", "copy", "update", "delete"}
WRITES = ("INSERT", "COPY", "UPDATE", "DELETE")
EXAMPLES = 4  # Of each broken promise. One bug can break thousands of answers.


def check_counters(operations, broken):
    """Each commit adds one to the number that it read, so the numbers read tell the whole history of a row."""
    for counter in range(workload.COUNTERS + 1):  # The last one counts the changes to the ledger.
        bumps = []
        for operation in operations:
            if operation.get("counter") == counter and "rows" in (operation["statements"][1:] or [{}])[0]:
                rows = operation["statements"][1]["rows"]
                if len(rows) == 1:
                    bumps.append((rows[0][0], operation))
                else:
                    broken("wrong rows", operation, f"counter {counter} is {rows}")
        commits = defaultdict(list)
        for n, bump in bumps:
            if snapshots.may_have_committed(bump):
                commits[n].append(bump)
        for n, rivals in commits.items():
            if sum(bump["outcome"] == "ok" for bump in rivals) > 1:
                broken("lost update", rivals[-1], f"two commits changed counter {counter} from {n}")
        known = [(bump["statements"][1]["end"], n) for n, bump in bumps]
        known += [(snapshots.commit_end(bump), n + 1) for n, rivals in commits.items() for bump in rivals]
        known.sort(reverse=True)
        least = 0
        for n, bump in bumps:
            while known and known[-1][0] < bump["start"]:
                least = max(least, known.pop()[1])
            if n < least:
                broken("acknowledged write not seen", bump, f"counter {counter} is {n}, after it was {least}")
            if n and not any(snapshots.commit_start(b) < bump["statements"][1]["end"] for b in commits.get(n - 1, [])):
                broken("wrong rows", bump, f"counter {counter} is {n}, which no commit made it")


def overlap_s(a, b):
    return min(a["end"], b["end"]) - max(a["start"], b["start"])


def check_waits(operations, faults, kills, broken):
    for operation in operations:
        for statement in operation["statements"]:
            wait_s = statement["end"] - statement["start"]
            if wait_s <= ERROR_WITHIN_S or operation["kind"] in verify_features.COMMANDS:  # Those send many statements.
                continue
            own = [fault for fault in faults if operation["node"] in fault["nodes"]]
            # A paused node can say nothing. A wide join may work for a long time before anything goes wrong.
            wait_s -= sum(max(0, overlap_s(statement, fault)) for fault in own if fault["kind"] == "pause")
            if operation["kind"] == "wide" and not statement.get("gave_up"):
                starts = [fault["start"] for fault in faults if overlap_s(statement, fault) > 0]
                wait_s = min(wait_s, statement["end"] - min(starts, default=statement["end"]))
            # A machine that loses power closes no connection. From then on the client waits for its own TCP, not for a node.
            deaths = [f for f in own if f["kind"].startswith("power_loss") and statement["start"] < f["broken"] < statement["end"]]
            if deaths and operation.get("sqlstate") is None and "count" not in statement:
                wait_s = min(wait_s, min(f["broken"] for f in deaths) - statement["start"])
            # A wide join that is still at work when its own node is killed has had no error to give, unless a shard was out.
            if operation["kind"] == "wide" and operation.get("sqlstate") is None and not statement.get("gave_up"):
                ends = [kill["at"] for kill in kills if kill["node"] == operation["node"] and statement["start"] < kill["at"]]
                if any(end < statement["end"] for end in ends):
                    outages = [in_force(fault) for fault in faults if fault["kind"] == "all_copies_down"]
                    wait_s = min(wait_s, max((overlap_s(statement, outage) for outage in outages), default=0))
            cuts = [{"start": f["broken"], "end": f["undone"]} for f in own if f["kind"] == "cut"]
            if wait_s > ERROR_WITHIN_S and "count" not in statement:
                broken("late error", operation, f"after {wait_s:.1f} s: {operation['error']}")
            elif any(overlap_s(statement, cut) > ERROR_WITHIN_S for cut in cuts):
                broken("late error", operation, f"none in {wait_s:.1f} s from a node that was cut off")


def check_unwell_nodes(operations, faults, drains, broken):
    """What waited for the node when it was to be avoided must end without it. After that, each of the other nodes must
    serve a read and a write. Each has clients that stay with it, so that depends on nobody's choice of nodes."""
    for fault in (fault for fault in faults if fault["kind"] in UNWELL):
        together = [other for other in faults if other is fault or overlap_s(fault, other) > 0]
        hit = {node for other in together for node in other["nodes"]}
        promise, avoided = UNWELL[fault["kind"]], max(other["broken"] for other in together) + AVOIDED_WITHIN_S
        others = [o for o in operations if o["node"] not in hit and o["kind"] in KINDS - {"wide"}]
        early = max(avoided, fault["undone"] - AVOIDED_WITHIN_S - ENDS_WITHIN_S)
        for operation in others:
            if any(s["start"] < early and fault["undone"] < s["end"] for s in operation["statements"]):
                broken(promise, operation, "a statement ended only when the fault did")
        asked = {o["node"] for o in operations if overlap_s(o, fault) >= 0} - hit
        staying = sorted(node for node in asked if drains.get(node, float("inf")) > fault["undone"])
        if not staying:
            broken(promise, {**fault, "node": fault["nodes"][0]}, "no other node was asked meanwhile")
        succeeded = [o for o in others if o["outcome"] == "ok" and avoided < o["start"] and o["end"] < fault["undone"]]
        for node in staying:
            served = {o["kind"] for o in succeeded if o["node"] == node}
            if "read" not in served or served == {"read"}:
                broken(promise, {**fault, "node": node}, f"only these kinds succeeded meanwhile: {sorted(served)}")


def in_force(fault):
    return {"start": fault["broken"], "end": fault["undone"]}


def check_answers(operations, faults, broken):
    """A statement that waits for the fault to end is too late, even if it then succeeds."""
    for fault in (fault for fault in faults if fault["kind"] in ANSWER_WITHIN_S):
        for operation in operations:
            is_bound = operation["node"] in fault["nodes"] or fault["kind"] == "most_disks_hung"
            if is_bound and operation["kind"] not in ("wide", *verify_features.COMMANDS):
                wait_s = max((overlap_s(statement, in_force(fault)) for statement in operation["statements"]), default=0)
                if wait_s > ANSWER_WITHIN_S[fault["kind"]]:
                    broken("no answer", operation, f"for {wait_s:.1f} s of the fault")


def check_failed_syncs(operations, faults, broken):
    """A write that begins after all syncs have begun to fail is on no disk."""
    for fault in (fault for fault in faults if fault["kind"] == "failed_syncs_everywhere"):
        for operation in operations:
            is_inside = fault["broken"] < operation["start"] and operation["end"] < fault["undone"]
            if is_inside and operation["outcome"] == "ok" and operation["statements"][-1]["sql"] != "ROLLBACK":
                if any(s.get("count", 0) > 0 and s["sql"].startswith(WRITES) for s in operation["statements"]):
                    broken("acknowledged without a sync", operation, "every sync failed meanwhile")


def check_filling_disks(operations, faults, drains, broken):
    """What needs room may fail with 53100. Nothing else may, and every node goes on serving reads."""
    for fault in (fault for fault in faults if fault["kind"] == "filling_disks"):
        staying = [node for node in fault["nodes"] if drains.get(node, float("inf")) > fault["undone"]]
        inside = [o for o in operations if o["node"] in staying and fault["start"] < o["start"] and o["end"] < fault["undone"]]
        for operation in inside:
            if operation["outcome"] != "ok" and operation["sqlstate"] != "53100":
                if not verify_features.is_expected(operation, operations):
                    broken("failure on full disks", operation, f"{operation['sqlstate']}: {operation['error']}")
        served = {o["node"] for o in inside if o["kind"] == "read" and o["outcome"] == "ok" and o["start"] > fault["broken"]}
        for node in sorted(set(staying) - served):
            broken("failure on full disks", {**fault, "node": node}, "no read succeeded meanwhile")


def check_lost_links(operations, faults, drains, broken):
    """A fault that hits no node, but only a link, may fail nothing."""
    for operation in operations:
        during = [fault for fault in faults if overlap_s(operation, fault) >= 0]
        is_drained = operation["end"] >= drains.get(operation["node"], float("inf"))
        if operation["outcome"] != "ok" and during and not any(fault["nodes"] for fault in during) and not is_drained:
            if not verify_features.is_expected(operation, operations):
                broken("failure behind a lost link", operation, operation["error"])


def queries_to_healthy_nodes(operations, faults, drains, kinds=("read", "wide")):
    """Those sent to a node that no fault touched, while at most one other node was failing."""
    for operation in operations:
        if operation["kind"] in kinds:
            during = [fault for fault in faults if overlap_s(operation, fault) >= 0]
            is_drained = operation["end"] >= drains.get(operation["node"], float("inf"))
            are_two = any(overlap_s(a, b) > 0 for a, b in itertools.combinations(during, 2))
            if not is_drained and not are_two and all(len(f["nodes"]) == 1 and operation["node"] not in f["nodes"] for f in during):
                yield operation, during


def verify(events):
    """Returns the broken promises, as lists of evidence by name, and the figures."""
    of = lambda name: [event for event in events if event["event"] == name]
    operations, faults = sorted(of("operation"), key=lambda operation: operation["start"]), of("fault")
    findings, figures = defaultdict(list), Counter()

    def broken(promise, event, detail):
        at = event.get("start", event.get("at", 0))
        latest = max((f for f in faults if f["start"] <= event.get("end", at)), key=lambda f: f["start"], default=None)
        context = f" [{at - latest['start']:+.1f} s from {latest['kind']} of {','.join(latest['nodes'])}]" if latest else ""
        during = [fault for fault in faults if "end" in event and overlap_s(event, fault) > 0]
        if known_bugs.explain(promise, event, during):
            promise = known_bugs.PREFIX + promise
        findings[promise].append(f"{at:.3f} {event.get('kind', '')} on {event.get('node')}: {detail}{context}")

    for operation in operations:
        if operation.get("sqlstate") == "57P01":  # A stopping node that cannot tell an outcome only closes the connection.
            operation["outcome"] = "failed"
    verify_features.gather_cursors(operations)
    snapshots.check(operations, broken)
    check_counters(operations, broken)
    check_waits(operations, faults, of("kill"), broken)
    wide = [operation for operation in operations if operation["kind"] == "wide" and operation["outcome"] == "ok"]
    expected = workload.wide_answer() if wide else None
    for operation in wide:
        if sorted(operation["statements"][0]["rows"]) != expected:
            broken("wrong rows", operation, f"got {operation['statements'][0]['rows']}")
    for operation in operations:
        if operation.get("is_final") and operation["outcome"] != "ok":
            broken("unreadable after all faults", operation, operation["error"])
        if not operation["statements"]:
            figures["attempts that got no connection"] += 1
            continue
        figures["operations"] += 1
        figures[f"operations {operation['outcome']}"] += 1
        if "error" in operation:
            figures[f"errors {operation['sqlstate'] or 'of the connection'}"] += 1
    for sample in of("memory"):
        if sample["bytes"] > sample["budget_bytes"]:
            broken("memory", sample, f"{sample['bytes'] / 2**20:.1f} MiB")
    for incident in of("incident"):
        broken("incident", incident, incident["what"])

    drains = {event["node"]: event["at"] for event in of("rebalance") if event["what"] == "drain"}
    first_fault = min((fault["start"] for fault in faults), default=0)
    for operation in operations:
        is_calm = operation["end"] < min(first_fault, drains.get(operation["node"], first_fault))
        if is_calm and operation["outcome"] != "ok" and not verify_features.is_expected(operation, operations):
            broken("failure without a fault", operation, operation["error"])
    check_unwell_nodes(operations, faults, drains, broken)
    check_answers(operations, faults, broken)
    check_failed_syncs(operations, faults, broken)
    check_filling_disks(operations, faults, drains, broken)
    check_lost_links(operations, faults, drains, broken)
    healthy = list(queries_to_healthy_nodes(operations, faults, drains))
    # The readers that stay with a sound node succeed all through a fault, so they count against availability, and never for it.
    exposed = [o for o, during in healthy if during and not (o.get("stays") and o["outcome"] == "ok")]
    failed = [operation for operation in exposed if operation["outcome"] != "ok"]
    if len(failed) > (1 - LEAST_AVAILABILITY) * len(exposed):
        for operation in failed:
            broken("availability", operation, operation["error"])
    else:
        # Counted apart, so that their successes cannot make up for the failures above.
        others = [o for o, during in queries_to_healthy_nodes(operations, faults, drains, verify_features.READS) if during]
        others_failed = [operation for operation in others if operation["outcome"] != "ok"]
        if len(failed + others_failed) > (1 - LEAST_AVAILABILITY) * len(exposed + others):
            for operation in failed + others_failed:
                broken("availability", operation, operation["error"])
        figures["other reads on healthy nodes while one fails"] = len(others)
        figures["other reads on healthy nodes while one fails, failed"] = len(others_failed)
    verify_features.check(of, operations, drains, broken, figures)
    figures["queries to healthy nodes while one fails"] = len(exposed)
    figures["queries to healthy nodes while one fails, failed"] = len(failed)
    figures["queries between faults"] = sum(not during for _, during in healthy)
    figures["queries between faults, failed"] = sum(o["outcome"] != "ok" for o, during in healthy if not during)
    figures["faults"] = len(faults)
    figures["faults that began while shards moved"] = sum(bool(fault.get("moves")) for fault in faults)
    figures.update(f"faults: {fault['kind']}" for fault in faults)
    figures.update(f"rebalances: {event['what']}" for event in of("rebalance"))
    return findings, figures


def gaps(events):
    """What a record must hold, lest a cluster pass by refusing everything."""
    succeeded = {event["kind"] for event in events if event.get("outcome") == "ok" and not event.get("is_final")}
    missing = [f"no {kind} succeeded" for kind in sorted(KINDS - succeeded)]
    ever = {event["kind"] for event in events if event.get("outcome") == "ok"}  # A short run has few of these.
    missing += [f"no {kind} succeeded" for kind in sorted(verify_features.KINDS - ever)]
    missing += [f"no {name} was recorded" for name in {"fault", "memory", "rebalance"} - {event["event"] for event in events}]
    return missing + ([] if any(event.get("is_final") for event in events) else ["no final reads"])


def main(directories):
    total, peak_bytes, is_broken, shows_known = Counter(), 0, False, False
    for directory in directories:
        events = record.read(directory)
        findings, figures = verify(events)
        if missing := gaps(events):
            findings["incomplete record"] = missing
        total.update(figures)
        peak_bytes = max([peak_bytes, *(event["bytes"] for event in events if event["event"] == "memory")])
        for promise, evidence in findings.items():
            is_known = promise.startswith(known_bugs.PREFIX)
            is_broken, shows_known = is_broken or not is_known, shows_known or is_known
            print(f"BROKEN in {directory}: {promise}, {len(evidence)} times", *evidence[:EXAMPLES], sep="\n    ")
    for name, figure in sorted(total.items()):
        print(f"{figure:>9} {name}")
    print(f"{peak_bytes / 2**20:>9.1f} MiB at most in a node")
    print("Promises were broken." if is_broken else "No promise was broken, but by known bugs." if shows_known else "No promise was broken.")
    return int(is_broken)


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
