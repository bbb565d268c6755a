"""The verdict of hot_keys.py must pass a sound record, and name each kind of breach."""

import unittest

from hot_keys import Request, judge_claims, judge_lists
from launched import Row


def request(kind: str, token: str = "", *rows: Row, state: str = "ok", keys: tuple[int, ...] = (1,)) -> Request:
    return Request(kind, "", [], list(keys), token, state=state, count=1, rows=list(rows))


def read(tokens: str) -> Request:
    return request("read", "", ("1", tokens))


def verdict(*record: Request) -> str:
    """Each request ends before the next begins."""
    for at, it in enumerate(record):
        it.start, it.end = at, at + 0.5
    judge = judge_claims if record[-1].kind == "claims" else judge_lists
    return "; ".join(what for what, _ in judge(list(record)))


class Verdict(unittest.TestCase):
    def test_lists(self) -> None:
        a, b = request("append", "a "), request("append", "b ")
        self.assertEqual(verdict(a, read("a "), b, request("append", "c ", state="lost"), read("a b ")), "")
        self.assertIn("{0} times", verdict(a, b, read("b ")))
        self.assertIn("{2} times", verdict(a, read("a a ")))
        self.assertIn("{1} times", verdict(request("append", "a ", state="40001"), read("a ")))
        self.assertIn("stale", verdict(a, b, read("a "), read("a b ")))
        self.assertIn("stale", verdict(a, b, request("sum", "", ("1", "1")), read("a b ")))
        self.assertIn("not committed", verdict(read("b "), a, b, read("a b ")))
        self.assertIn("doubled", verdict(a, request("read", "", ("1", "a "), ("1", "a "))))
        half, whole = (request("read", "", *[("1", "a "), ("2", "a ")][:count], keys=(1, 2)) for count in (1, 2))
        self.assertIn("half", verdict(request("append", "a ", keys=(1, 2)), half, whole))

    def test_claims(self) -> None:
        a, b, gone = request("claim", "a", ("1",)), request("claim", "b", ("2",)), request("release", "", ("a",))
        none, one = request("claims"), request("claims", "", ("1", "1", "a"))
        self.assertEqual(verdict(a, one, gone, none), "")
        self.assertIn("missing", verdict(a, none))
        self.assertIn("was deleted", verdict(a, gone, one))
        self.assertIn("twice", verdict(a, gone, request("release", "", ("a",)), none))
        self.assertIn("twice", verdict(a, request("claim", "b", ("1",)), one))
        self.assertIn("doubled", verdict(a, b, request("claims", "", ("1", "1", "a"), ("2", "1", "b"))))
