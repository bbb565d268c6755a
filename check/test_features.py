"""Hand-made histories for the verdict on features.py. Each flaw stands beside the same history without it."""

import unittest

import ledger
import workload
from test_verify import census, fault, load, loaded, operation, read
from verify import gaps, verify

BEGIN, COMMIT = {"sql": "BEGIN"}, {"sql": "COMMIT"}


def failed(event, sqlstate):
    return {**event, "outcome": "failed", "sqlstate": sqlstate, "error": "no"}


def shaped(kind, start, n, *statements, **fields):
    return operation(kind, start, [BEGIN, {**ledger.read_shape(), "rows": [[n]]}, *statements, COMMIT], **fields)


def alter(start, n, **fields):
    return shaped("alter", start, n, {"sql": ledger.change(n)}, counter=ledger.COUNTER, **fields)


def ledger_write(start, **fields):
    insert = {"sql": "INSERT INTO books_0.ledger_0 ..", "replay": "INSERT INTO ledger VALUES (0, 1, 0, 5)"}
    return shaped("ledger write", start, 0, insert, stream=0, **fields)


def event(name, **fields):
    return {"event": name, "node": "n1", "start": 1, "end": 2, **fields}


class Verdicts(unittest.TestCase):
    def expect(self, promise, *events):
        self.assertEqual(set(verify(events)[0]), {promise} if promise else set())

    def test_what_a_savepoint_undid_is_never_seen(self):
        undone = load(0, inside=[{"sql": "SAVEPOINT a"}, workload.insert("notes", [(0, 1, 1)]), {"sql": "ROLLBACK TO a"}])
        self.expect(None, undone, read(2, *loaded()))
        self.expect("wrong rows", undone, read(2, *loaded(), (0, 4, 1, 1)))
        self.expect("acknowledged write not seen", undone, read(2))

    def test_a_cursor_gives_the_rows_of_its_declaration(self):
        def cursor(*batches):
            declare, fetches = workload.cursor(workload.query("census"))
            return declare, [{**fetch, "rows": list(rows)} for fetch, rows in zip(fetches, batches)]

        orders, items = loaded()
        for batches, promise in [(([orders], [items], []), None), (([orders], [], []), "wrong rows"), (([orders], [], [orders, items]), "wrong rows")]:
            declare, fetches = cursor(*batches)
            self.expect(promise, load(0), operation("cursor", 2, [declare, *fetches]))
        declare, fetches = cursor([orders], [items], [(0, 4, 1, 1)])
        self.expect("own writes", load(0, inside=[declare, workload.insert("notes", [(0, 1, 1)]), *fetches]))

    def test_a_load_is_whole_through_every_frontend(self):
        rows = [(0, 1, 1, 1), (0, 2, 1, 1)]
        for kind in ["binary copy", "flight ingest", "load command", "large"]:
            write = operation(kind, 0, [workload.copy("orders", rows)], "unknown", stream=0)
            self.expect(None, write, read(2, (0, 1, 2, 3)))
            self.expect("wrong rows", write, read(2, (0, 1, 1, 1)))

    def test_a_bad_row_is_an_error(self):
        bad = {**workload.copy("orders", [(0, 1, 1, 1)]), "has_bad_row": True}
        self.expect(None, operation("load command", -5, [bad], "failed", stream=0), fault("kill", "n2"))
        self.expect("missing error", operation("load command", 0, [{**bad, "count": 1}], stream=0))
        self.expect(None, load(0, inside=[workload.aside("", fails_with="22012", count=-1, sqlstate="22012")]))
        self.expect("missing error", load(0, inside=[workload.aside("", fails_with="22012", count=1)]))

    def test_a_backup_is_one_snapshot_and_ends(self):
        self.expect(None, load(1), operation("backup", 0, [census(*loaded())], seconds=40))
        self.expect("wrong rows", load(1), operation("backup", 0, [census(loaded()[1])], seconds=40))
        self.expect("late error", operation("backup", 0, [{"sql": "", "gave_up": True}], "unknown", seconds=300))

    def test_a_redistribution_loses_no_write(self):
        ask = lambda *rows: shaped("ledger read", 4, 2, {**workload.query("ledger"), "rows": list(rows)})
        history = [alter(-2, 0), alter(0, 1, seconds=3), ledger_write(1)]
        self.expect(None, *history, ask([0, 1, 5, None, 0]))
        self.expect("acknowledged write not seen", *history, ask())
        self.expect("wrong rows", *history, ask([0, 2, 10, None, 0]))

    def test_a_schema_change_is_part_of_its_transaction(self):
        for sql in (ledger.COLUMNS, ledger.DISTRIBUTION):
            self.expect(None, shaped("ledger read", 0, 2, {"sql": sql, "rows": ledger.described(2)[sql]}))
            self.expect("half a schema change", shaped("ledger read", 0, 2, {"sql": sql, "rows": ledger.described(0)[sql]}))
        self.expect("half a schema change", failed(shaped("ledger read", 0, 0), "42P01"))
        self.expect("acknowledged write not seen", alter(0, 0), alter(2, 0, outcome="failed"))

    def test_a_conflict_needs_a_rival(self):
        conflict, later = failed(ledger_write(-5), "40001"), fault("kill", "n2")
        self.expect(None, alter(-8, 0), alter(-5, 1), conflict, later)
        self.expect(None, alter(-5, 0), conflict, later)
        adds_a_column = shaped("alter", -5, 0, {"sql": ledger.change(4)}, counter=ledger.COUNTER)
        self.expect("failure without a fault", adds_a_column, conflict, later)
        self.expect("failure without a fault", alter(-8, 0), conflict, later)

    def test_rights(self):
        access = lambda what, **fields: event("access", what=what, user="u", sql="", changed=0, **fields)
        refused = {"error": "no", "sqlstate": "28P01"}
        for what in ("old password", "demoted", "dropped", "dropped, new login"):
            self.expect(None, access(what, **refused))
            self.expect("rights outlived", access(what), fault("cut", "n1"))
        self.expect("rights not granted", access("new password", **refused))
        for kind in ("cut", "split", "cut_some_links", "all_copies_down"):
            for node in ("n1", "n2"):
                self.expect("rights not granted", access("new password", **refused), fault(kind, node))
        self.expect(None, access("new password", error="the catalog cannot be reached"), fault("cut", "n1"))
        self.expect("rights not granted", access("new password", error="the catalog cannot be reached"))
        self.expect("rights not granted", failed(operation("user", 1, []), "28P01"), fault("empty_disk", "n1"))
        for what in ("old password", "dropped, new login"):
            self.expect("rights outlived", access(what, admitted=1.5, **refused))
            self.expect(None, access(what, admitted=1.5, **refused), fault("cut", "n1"))
            self.expect(None, access(what, admitted=8, **refused))

    def test_a_login_is_answered_unless_its_node_stands_still(self):
        late = event("access", what="new user", error="connection timeout expired")
        self.expect(None, late, fault("pause", "n1"))
        self.expect("late login", late, fault("cut", "n1"))
        self.expect("late login", late, fault("pause", "n2"))

    def test_a_write_that_a_stopping_node_refused_is_never_seen(self):
        history = fault("terminate", "n1"), read(2, *loaded())
        self.expect(None, load(0, outcome="unknown"), *history)
        self.expect("wrong rows", load(0, outcome="unknown") | {"sqlstate": "57P01"}, *history)

    def test_a_canceled_query_ends(self):
        canceled = event("canceled", acknowledged=1, has_ended=True, sqlstate="57014")
        self.expect(None, canceled)
        for flaw in ({"has_ended": False}, {"sqlstate": None}, {"end": 32}):
            self.expect("not canceled", canceled | flaw)

    def test_sigterm_fails_nothing_elsewhere(self):
        self.expect("failure during SIGTERM", fault("terminate", "n2"), load(1, outcome="unknown"))
        self.expect(None, fault("terminate", "n1"), load(1, outcome="unknown"))
        self.expect(None, event("stop", code=0, seconds=18))
        self.expect("unclean stop", event("stop", code=1, seconds=1))
        self.expect("unclean stop", event("stop", code=0, seconds=20))

    def test_other_reads_count_against_availability_and_never_for_it(self):
        good, bad = operation("cursor", 1, []), operation("cursor", 1, [], "failed")
        self.expect("availability", fault("kill", "n2"), bad, *[good] * 98)
        self.expect("availability", fault("kill", "n2"), {**bad, "kind": "read"}, *[good] * 999)

    def test_encrypted_links_show_no_names(self):
        self.expect(None, event("wire", is_encrypted=False, packets=9, readable=1))
        self.expect("readable traffic", event("wire", is_encrypted=True, packets=9, readable=1))

    def test_refusing_a_feature_does_not_pass(self):
        self.assertIn("no large succeeded", gaps([load(0)]))
