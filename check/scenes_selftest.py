"""The verdicts of scenes.py must pass a sound record, and name each kind of breach."""

import unittest
from collections.abc import Callable, Iterable

import chain
import scene_crowd
import scene_follower
import scene_history
import scene_iceberg
import scene_lake
import scene_rights
import scene_rota
from scene import Breach, Call, Rows
from scenes import judge_errors


def call(kind: str, number: int = 0, rows: Rows | None = None, state: str = "ok") -> Call:
    return Call(kind, "", "n1", 0, number=number, state=state, rows=rows or [])


def verdict(judge: Callable[[list[Call]], Iterable[Breach]], *record: Call) -> str:
    """Each call ends before the next begins."""
    for at, it in enumerate(record):
        it.start, it.end = at, at + 0.5
    return "; ".join(what for what, _ in judge(list(record)))


def chain_to(version: int, table: str, state: str = "ok") -> list[Call]:
    """In each version the digest is the version twice. The last write ends in `state`."""
    calls = [call(f"{table} state", 1, [[0, 0]])]
    for it in range(1, version + 1):
        calls += [call(f"{table} state", 1, [[it, it]]), call(f"{table} write", 1)]
    calls[-1].state = state
    return calls


class Verdicts(unittest.TestCase):
    def test_lake(self) -> None:
        judge, load, whole = scene_lake.judge, call("load", 1), [scene_lake.sums_of(1)]
        seen, empty, files = call("census", 0, whole), call("census"), call("files", 0, whole)
        self.assertEqual(verdict(judge, load, seen, call("export", 0, [[3000]]), call("unload", 1), empty, files), "")
        self.assertEqual(verdict(judge, call("load", 1, state="lost"), empty, seen), "")
        self.assertIn("missing", verdict(judge, load, empty))
        self.assertIn("missing", verdict(judge, load, call("export"), call("files")))
        self.assertIn("never committed", verdict(judge, call("load", 1, state="58000"), seen))
        self.assertIn("was deleted", verdict(judge, load, call("unload", 1), call("backup"), files))
        self.assertIn("doubled", verdict(judge, load, call("census", 0, [[1, 3001, *whole[0][2:]]])))
        self.assertIn("half", verdict(judge, call("load", 3), call("census", 0, [scene_lake.sums_of(3)])))
        self.assertIn("left files", verdict(judge, load, call("export", state="58000"), files))
        self.assertIn("miscounted", verdict(judge, load, call("export", 0, [[1]]), files))

    def test_rights(self) -> None:
        judge, granted, revoked, notes = scene_rights.judge, call("epoch", 1), call("epoch", 2), call("notes")
        read, refused = call("guarded fetch", 0, [[1, 10]]), call("guarded ingest", 7, state="42501")
        self.assertEqual(verdict(judge, granted, read, revoked, refused, notes), "")
        self.assertIn("outlived", verdict(judge, granted, revoked, read, notes))
        self.assertIn("outlived", verdict(judge, granted, revoked, call("epoch", 3), read, notes))
        self.assertIn("not granted", verdict(judge, granted, refused, notes))
        self.assertIn("although", verdict(judge, revoked, refused, call("notes", 0, [[7]])))
        self.assertIn("lost", verdict(judge, call("guarded write", 7), notes))

    def test_crowd(self) -> None:
        both: Rows = [["a", 1], ["b", 1]]
        self.assertEqual(verdict(scene_crowd.judge, call("running", 0, both), call("running", 0, both[1:])), "")
        self.assertIn("more", verdict(scene_crowd.judge, call("running", 0, both), call("running", 0, both)))

    def test_chain(self) -> None:
        def reads(state: str, *digests: list[int]) -> str:
            calls = [call("long query", 1, [it] if it else []) for it in digests]
            return verdict(scene_history.judge, *chain_to(2, "ledger", state), *calls)

        self.assertEqual(reads("ok", [2, 2]), "")
        self.assertEqual(reads("lost", [1, 1], [2, 2]), "")
        self.assertIn("missing", reads("ok", [1, 1]))
        self.assertIn("not committed", reads("58000", [2, 2]))
        self.assertIn("older", reads("40003", [2, 2], [1, 1]))
        for wrong in [2, 1], [3, 3], []:
            self.assertIn("changed", reads("ok", wrong))
        for state, breach in ("lost", ""), ("40001", "a write that failed was saved"):
            again = call("ledger write", 1, chain.SAVED_BEFORE)
            self.assertEqual(verdict(scene_history.judge, *chain_to(1, "ledger", state), again), breach)

    def test_history(self) -> None:
        for kind, origin in scene_history.ORIGINS.items():
            for version, breach in (1, ""), (0, "an acknowledged write is missing"), (2, "a write is seen"):
                record = [*chain_to(2, "ledger"), call(kind, 7, [[version, version]])]
                record.insert(3, call(origin, 7))
                found = verdict(scene_history.judge, *record)
                self.assertIn(breach, found)
                self.assertEqual(bool(found), bool(breach))
        reads = [call("as of", 7, [[it, it]]) for it in (0, 1)]
        record = [*chain_to(1, "ledger", "lost"), call("moment", 7), *reads]
        self.assertIn("the past has changed", verdict(scene_history.judge, *record))

    def test_follower(self) -> None:
        old, new, torn = (call("followed rows", 1, [it]) for it in ([1, 1], [2, 2], [2, 1]))
        self.assertEqual(verdict(scene_follower.judge, *chain_to(2, "stock"), old, new), "")
        self.assertIn("older", verdict(scene_follower.judge, *chain_to(2, "stock"), new, old))
        self.assertIn("changed", verdict(scene_follower.judge, *chain_to(2, "stock"), torn))

    def test_iceberg(self) -> None:
        judge, seen = scene_iceberg.judge, call("iceberg census", 0, [scene_lake.sums_of(1)])
        self.assertEqual(verdict(judge, call("iceberg append", 1), seen), "")
        self.assertIn("missing", verdict(judge, call("iceberg append", 1), call("iceberg census")))
        self.assertIn("never committed", verdict(judge, call("iceberg append", 1, state="58S01"), seen))

    def test_rota(self) -> None:
        self.assertEqual(verdict(scene_rota.judge, call("rota", 0, [[1, 2]])), "")
        self.assertIn("skew", verdict(scene_rota.judge, call("rota", 0, [[0, 3]])))
        self.assertIn("doubled", verdict(scene_rota.judge, call("rota", 0, [[2, 2]])))

    def test_errors(self) -> None:
        failed = Call("load", "", "n1", 1, 2, state="58000")
        for node, start, breaches in ("n1", 0, 0), ("n2", 0, 1), ("n1", 3, 1):
            fault = Call("fault", "", node, start, start + 2)
            self.assertEqual(len(list(judge_errors([fault, failed], {"load": ()}))), breaches)


if __name__ == "__main__":
    unittest.main()
