"""The last lines of CI's output name each failure."""

import unittest

from closing import Stage, closing

CARGO = """test a::b ... FAILED
failures:

---- a::b stdout ----

thread 'a::b' (7) panicked at tests/a.rs:3:5:
it never happened that rows are being copied
--- the cluster ran from 1800000001 to 1800000002, in Unix time ---
--- the log of n1 ---
a line of the node

test result: FAILED. 2 passed; 1 failed; 3 ignored; 0 measured; 0 filtered out; finished in 1.00s
test result: ok. 5 passed; 0 failed; 0 ignored; 0 measured; 0 filtered out; finished in 1.00s
"""
CHECK = """BROKEN in r/1: known bug: late error, 1 times
    1800000001.000 read on n1: after 31.0 s
BROKEN in r/2: no answer, 1 times
    1800000050.000 read on n2: for 35.0 s of the fault
       12 faults
"""


def last_lines(log, outcome="failed"):
    calm = [{"start": 1800000000 + at, "end": 1800000001 + at, "pause": 0, "sync": 0} for at in range(100)]
    calm[1]["pause"], calm[60]["pause"] = 2.5, 7
    return "\n".join(closing([Stage("s", outcome, 1800000000, 1800000100)], {"s": log}, calm))


class Closing(unittest.TestCase):
    def test_a_failed_test_has_its_panic_and_the_pauses_of_its_own_time(self):
        text = last_lines(CARGO)
        self.assertIn("a::b failed:\n    tests/a.rs:3:5:\n    it never happened that rows are being copied\n", text)
        self.assertIn("the host meanwhile: longest pause 2.5 s", text)
        self.assertNotIn("a line of the node", text)
        self.assertRegex(text, r"\ntest result: FAILED\. 7 passed; 1 failed; 3 ignored;.*\Z")

    def test_a_broken_promise_has_its_evidence(self):
        text = last_lines(CHECK)
        self.assertIn("for 35.0 s of the fault", text)
        self.assertIn("from then: longest pause 7.0 s", text)
        self.assertNotIn("known bug", text)

    def test_an_unknown_failure_has_the_end_of_its_log(self):
        self.assertIn("no such command", last_lines("a line\n" * 100 + "no such command\n"))

    def test_a_stage_that_passed_has_no_reasons(self):
        self.assertNotIn("what failed", last_lines(CHECK, "passed"))
