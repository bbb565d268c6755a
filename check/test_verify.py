"""Hand-made histories, each with one flaw, that the verdict must find. Run with: python3 -m unittest discover check"""

import unittest

import workload
from verify import gaps, verify


def operation(kind, start, statements, outcome="ok", seconds=1, node="n1", **fields):
    times = {"start": start, "end": start + seconds}
    if outcome != "ok":
        fields.update(sqlstate="58000", error="no")
    statements = [{**times, **statement} for statement in statements]
    return {"event": "operation", "kind": kind, "node": node, "outcome": outcome, "statements": statements, **times, **fields}


def load(start, stream=0, order_id=1, inside=(), end="COMMIT", **fields):
    """Adds one order and one item."""
    writes = [workload.insert(table, [(stream, order_id, 1, 1)]) for table in ("orders", "items")]
    return operation("load", start, [{"sql": "BEGIN"}, *writes, *inside, {"sql": end}], stream=stream, **fields)


def census(*rows):
    return {**workload.query("census"), "rows": [list(row) for row in rows]}


def loaded(stream=0, count=1, total=1):
    return [(stream, 1, count, total), (stream, 2, count, total)]


def read(start, *rows, **fields):
    return operation("read", start, [census(*rows)], **fields)


def bump(start, n, **fields):
    return operation("bump", start, [{"sql": "BEGIN"}, {"sql": "", "rows": [[n]]}, {"sql": "COMMIT"}], counter=0, **fields)


def fault(kind, *nodes):
    return {"event": "fault", "kind": kind, "nodes": nodes, "start": 0, "broken": 0, "undone": 50, "end": 50}


class Verdicts(unittest.TestCase):
    def expect(self, promise, *events):
        self.assertEqual(set(verify(events)[0]), {promise} if promise else set())

    def test_a_concurrent_write_may_be_seen_or_not(self):
        self.expect(None, read(0), load(2, seconds=9), read(3), read(5, *loaded()), read(20, *loaded()))

    def test_an_acknowledged_write_must_be_seen(self):
        self.expect("acknowledged write not seen", load(0), read(2))

    def test_a_write_is_not_seen_early(self):
        self.expect("write seen before its commit", read(0, *loaded()), load(2))

    def test_half_a_transaction(self):
        self.expect("wrong rows", load(0, outcome="unknown"), read(2, loaded()[0]))

    def test_a_doubled_row(self):
        self.expect("wrong rows", load(0, outcome="unknown"), read(2, *loaded(count=2, total=2)))
        self.expect("wrong rows", load(0), read(2, *loaded(), loaded()[0]))

    def test_a_row_lost_from_the_middle(self):
        self.expect("wrong rows", load(0), load(2, order_id=2), read(4, *loaded(total=2)))

    def test_a_row_from_nowhere(self):
        self.expect("wrong rows", read(0, *loaded()))

    def test_a_wrong_join(self):
        for total, promise in ((1, None), (2, "wrong rows")):
            join = {**workload.query("colocated"), "rows": [[0, 1, total]]}
            self.expect(promise, load(0), operation("read", 2, [join]))

    def test_a_wrong_wide_join(self):
        self.expect("wrong rows", operation("wide", 0, [{"sql": "", "rows": workload.wide_answer()[1:]}]))

    def test_failed_and_rolled_back_writes_are_never_seen(self):
        self.expect("wrong rows", load(0, outcome="failed"), read(2, *loaded()))
        self.expect("wrong rows", load(0, end="ROLLBACK"), read(2, *loaded()))

    def test_an_unknown_write_may_appear_late_but_not_vanish(self):
        self.expect(None, load(0, outcome="unknown"), read(2), read(4, *loaded()))
        self.expect("no single order", load(0, outcome="unknown"), read(2, *loaded()), read(4))

    def test_two_readers_agree_on_the_order_of_commits(self):
        writes = [load(0, stream, seconds=9) for stream in (0, 1)]
        self.expect("no single order", *writes, read(1, *loaded(0)), read(1, *loaded(1)))

    def test_a_later_commit_is_not_seen_without_an_earlier_one(self):
        self.expect("no single order", load(1, 0), load(3, 1), read(0, *loaded(1), seconds=9))

    def test_a_transaction_has_one_snapshot(self):
        self.expect("two snapshots", load(1), operation("read", 0, [census(), census(*loaded())], seconds=9))

    def test_a_transaction_reads_its_own_writes(self):
        self.expect(None, load(0, inside=[census(*loaded())]))
        self.expect("own writes", load(0, inside=[census()]))

    def test_a_wrong_row_count(self):
        self.expect("row count", load(0, inside=[{"sql": "DELETE FROM orders", "count": 2}]))

    def test_counters(self):
        self.expect(None, bump(0, 0), bump(0, 0, outcome="failed"), bump(2, 1, outcome="unknown"), bump(4, 2))
        self.expect("lost update", bump(0, 0), bump(0, 0))
        self.expect("acknowledged write not seen", bump(0, 0), bump(2, 0, outcome="failed"))
        self.expect("wrong rows", bump(0, 0, outcome="unknown"), bump(2, 2))

    def test_errors_come_in_time_unless_the_node_is_paused(self):
        late = operation("read", 0, [{"sql": ""}], "failed", seconds=31)
        self.expect("late error", late, fault("cut", "n1"))
        self.expect(None, late, fault("pause", "n1"))
        self.expect("late error", operation("read", 0, [{"sql": "", "count": 0}], seconds=51), fault("cut", "n1"))

    def test_a_wait_ends_when_its_own_machine_loses_power(self):
        lost = {**operation("read", -1, [{"sql": ""}], "failed", seconds=50), "sqlstate": None}
        self.expect(None, lost, fault("power_loss", "n1"))
        self.expect("late error", lost, fault("power_loss", "n2"), *[read(1)] * 199)
        self.expect("late error", {**lost, "sqlstate": "58000"}, fault("power_loss", "n1"))
        self.expect("late error", lost, {**fault("power_loss", "n1"), "broken": 30})

    def test_a_wide_join_may_still_be_at_work_when_its_own_node_is_killed(self):
        lost = {**operation("wide", 0, [{"sql": ""}], "unknown", seconds=40), "sqlstate": None}
        restarts, kill = fault("old_disks_under_open_write", "n1", "n2"), {"event": "kill", "node": "n1", "at": 39}
        self.expect(None, lost, restarts, kill)
        self.expect("late error", lost, restarts, {**kill, "node": "n2"})
        self.expect("late error", lost, restarts, {**kill, "at": 41})
        self.expect("late error", lost, restarts, {**kill, "at": -1})
        self.expect("late error", {**lost, "sqlstate": "58000"}, restarts, kill)
        self.expect("late error", lost, fault("cut", "n1"), kill)
        self.expect("late error", lost, fault("all_copies_down", "n2", "n3", "n4"), kill)

    def test_nobody_waits_for_another_nodes_hung_disk(self):
        hung, served = fault("hung_disk", "n2"), [read(20), load(22)]
        self.expect(None, hung, *served, read(1, seconds=12))
        self.expect("waited for a hung disk", hung, *served, operation("read", 1, [{"sql": "", "count": 0}], seconds=50))
        self.expect("no answer", hung, *served, operation("read", 1, [{"sql": "", "count": 0}], seconds=50, node="n2"))
        self.expect("waited for a hung disk", hung, read(20))
        self.expect("waited for a hung disk", hung)
        self.expect("waited for an unwell node", fault("starved", "n2"), read(25))

    def test_each_other_node_serves_beside_a_hung_disk(self):
        hung, served = fault("hung_disk", "n2"), [read(20), load(22)]
        early, late = read(5, node="n3"), read(30, *loaded(), node="n3")
        self.expect("waited for a hung disk", hung, *served, early)
        self.expect("waited for a hung disk", hung, *served, late)
        self.expect(None, hung, *served, late, load(32, stream=1, node="n3"))
        self.expect(None, hung, *served, early, {"event": "rebalance", "what": "drain", "node": "n3", "at": -1})

    def test_availability(self):
        failure = operation("read", 1, [], "failed")
        self.expect(None, fault("kill", "n2"), failure, *[read(1)] * 199)
        self.expect("availability", fault("kill", "n2"), failure, *[read(1)] * 98)
        self.expect(None, fault("kill", "n1"), failure)
        self.expect("availability", fault("kill", "n2"), failure, *[read(1)] * 98, *[read(1, stays=True)] * 101)
        self.expect("availability", fault("kill", "n2"), {**failure, "stays": True}, *[read(1)] * 98)

    def test_nothing_fails_behind_a_lost_link(self):
        failure = load(1, outcome="failed")
        self.expect("failure behind a lost link", fault("one_link"), failure)
        self.expect(None, fault("one_link"), fault("kill", "n2"), failure)

    def test_nothing_fails_before_the_first_fault(self):
        self.expect("failure without a fault", load(-5, outcome="failed"), fault("kill", "n2"))

    def test_memory(self):
        self.expect("memory", {"event": "memory", "node": "n1", "at": 0, "bytes": 11, "budget_bytes": 10})

    def test_the_last_reads_must_succeed(self):
        self.expect("unreadable after all faults", operation("read", 0, [], "failed", is_final=True))

    def test_refusing_everything_does_not_pass(self):
        self.assertIn("no load succeeded", gaps([load(0, outcome="failed")]))
