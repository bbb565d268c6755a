"""The verdicts that belong to one kind of fault, and the schedule that is to reach every kind."""

import inspect
import random
import unittest

import every_fault
import faults
import schedule
import stalls
from test_verify import fault, load, loaded, operation, read
from verify import verify

SERVED = [read(20), load(22)]


def slow(start, seconds, node="n1"):
    """A statement that succeeds in the end."""
    return operation("read", start, [{"sql": "", "count": 0}], seconds=seconds, node=node)


def insert(start, **fields):
    return operation("insert", start, [{"sql": "INSERT INTO notes VALUES (0, 1, 1)", "count": 1}], stream=0, **fields)


class Verdicts(unittest.TestCase):
    def expect(self, promise, *events):
        self.assertEqual(set(verify(events)[0]), {promise} if promise else set())

    def test_a_write_outlives_two_old_disks(self):
        for kind in ("two_old_disks", "restart_all_with_two_old_disks"):
            before = [load(-2), fault(kind, "n1", "n2")]
            self.expect(None, *before, read(60, *loaded()))
            self.expect("acknowledged write not seen", *before, read(60))

    def test_no_write_is_acknowledged_while_all_syncs_fail(self):
        failing = fault("failed_syncs_everywhere", "n1", "n2")
        self.expect("acknowledged without a sync", failing, insert(1))
        self.expect(None, failing, insert(1, outcome="failed"), read(3))
        self.expect(None, failing, insert(-0.5))  # It may have been synced just before.
        self.expect(None, fault("failed_syncs", "n2"), insert(1))

    def test_others_serve_beside_failed_syncs(self):
        self.expect("availability", fault("failed_syncs", "n2"), operation("read", 1, [], "failed"))

    def test_nobody_waits_for_an_unwell_node(self):
        for kind in ("hung_reads", "starved", "starved_leader", "large_packets_lost", "large_packets_of_leader_lost"):
            promise, unwell = "waited for " + ("a hung disk" if kind == "hung_reads" else "an unwell node"), fault(kind, "n2")
            self.expect(None, unwell, *SERVED, slow(1, 12))
            self.expect(promise, unwell, *SERVED, slow(1, 50))
            self.expect(promise, unwell, *SERVED, slow(30, 21))
            self.expect(promise, unwell, read(20))

    def test_the_clients_of_a_hung_disk_are_answered(self):
        for kind in ("hung_disk", "hung_reads"):
            self.expect(None, fault(kind, "n2"), *SERVED, slow(1, 19, "n2"))
            self.expect("no answer", fault(kind, "n2"), *SERVED, slow(1, 21, "n2"))

    def test_every_client_is_answered_while_most_disks_hang(self):
        self.expect(None, fault("most_disks_hung", "n2", "n3"), slow(1, 29))
        self.expect("no answer", fault("most_disks_hung", "n2", "n3"), slow(1, 31))

    def test_full_disks_refuse_only_what_needs_room(self):
        full, refused = fault("filling_disks", "n1", "n2"), insert(1, outcome="failed")
        served = [read(3), read(3, node="n2")]
        self.expect(None, full, *served, {**refused, "sqlstate": "53100"})
        self.expect("failure on full disks", full, *served, refused)
        self.expect("failure on full disks", full, served[0])

    def test_two_faults_at_once_excuse_only_their_own_nodes(self):
        both = [fault("hung_disk", "n2"), fault("kill", "n3"), operation("read", 1, [], "failed", node="n3")]
        self.expect(None, *both, *SERVED)
        self.expect("waited for a hung disk", *both, *SERVED, slow(1, 50))
        self.expect("late error", fault("pause", "n2"), fault("kill", "n3"), operation("read", 0, [{"sql": ""}], "failed", 31))

    def test_availability_is_promised_beside_one_fault_at_a_time(self):
        failure, first = operation("read", 49, [], "failed", seconds=3), fault("kill", "n2")
        self.expect(None, failure, first, fault("pause", "n3"))
        self.expect("availability", failure, first, {**fault("pause", "n3"), "start": 51, "end": 60})

    def test_a_known_bug_covers_one_verdict_on_its_own_node(self):
        late = operation("user", 1, [{"sql": ""}], "failed", 31, node="n2")
        self.expect("known bug: late error", fault("starved", "n2"), *SERVED, late)
        self.expect("late error", fault("starved", "n2"), *SERVED, {**late, "node": "n1"})
        self.expect("late error", fault("kill", "n2"), late)
        for verdict, seconds in [("known bug: late error", 55), ("late error", 81)]:
            later = operation("user", 1, [{"sql": ""}], "failed", seconds, node="n2")
            self.expect(verdict, fault("starved", "n2"), *SERVED, later)


class Schedule(unittest.TestCase):
    def test_every_fault_is_in_some_step(self):
        functions = [f for module in (faults, stalls) for _, f in inspect.getmembers(module, inspect.isgeneratorfunction)]
        written = {f for f in functions if list(inspect.signature(f).parameters) == ["cluster", "victim", "rng"]}
        self.assertEqual(written, {fault for step in schedule.STEPS.values() for fault in step.faults})

    def test_every_step_is_in_one_share(self):
        self.assertEqual(sorted(sum(every_fault.shares(6, random.Random(1)), [])), sorted(schedule.STEPS))

    def test_a_step_that_was_not_made_is_reported(self):
        made = [{"event": "fault", "step": name} for name in schedule.STEPS if name != "pause+kill"]
        self.assertEqual(every_fault.unreached(made), ["pause+kill"])
