"""The verdicts of scenes.py must pass a sound record, and name each kind of breach."""

import unittest
from collections.abc import Callable, Iterable

import scene_crowd
import scene_lake
import scene_rights
from scene import Breach, Call, Rows
from scenes import judge_errors


def call(kind: str, number: int = 0, rows: Rows | None = None, state: str = "ok") -> Call:
    return Call(kind, "", "n1", 0, number=number, state=state, rows=rows or [])


def verdict(judge: Callable[[list[Call]], Iterable[Breach]], *record: Call) -> str:
    """Each call ends before the next begins."""
    for at, it in enumerate(record):
        it.start, it.end = at, at + 0.5
    return "; ".join(what for what, _ in judge(list(record)))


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

    def test_errors(self) -> None:
        failed = Call("load", "", "n1", 1, 2, state="58000")
        for node, start, breaches in ("n1", 0, 0), ("n2", 0, 1), ("n1", 3, 1):
            fault = Call("fault", "", node, start, start + 2)
            self.assertEqual(len(list(judge_errors([fault, failed], {"load": ()}))), breaches)


if __name__ == "__main__":
    unittest.main()
