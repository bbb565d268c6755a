# Small things of the clients and the tools

Found by: independent testers of the clients and of the operator's tools. Each of the table's was confirmed by hand, the first three against PostgreSQL 15.

**Still open.** None loses data or gives wrong rows. Each has a test that is expected to fail, and a line in the README. No fix was attempted.

| How it shows | Cause, or why it was left | Test |
|---|---|---|
| `DECLARE ..; FETCH ..` in one string gets 25P01. | `DECLARE` asks for a `BEGIN`, although the string is one transaction. | [known_oddities.rs](../../tests/known_oddities.rs) |
| After a named portal has run `COMMIT` or `ROLLBACK`, a Bind of its name gets 42P03, and an Execute 55000 for 34000. | It is closed only at the Sync. | the same |
| `SHOW timezone` gives `<-03>+03` for `UTC+3`. | The zone is spelled anew from its offset. Times are printed as in PostgreSQL. | the same |
| `cluster up --encrypt --memory ..` on a running cluster succeeds and prints the new budget, but changes no node. | `up` records the options, and starts only the nodes that are stopped. | [launcher.rs](../../tests/launcher.rs) |
| `load --create` makes `numeric(5,2)` of that type and `bigint`, and fails with 22003. | `wider` takes any decimal to hold any integer. To refuse the pair would stop loads of small integers that work now, so it needs a third type. | [files.rs](../../tests/files.rs) |

**Mended.**

- `shardline admin --user` stored a name of over 63 bytes whole. SQL cuts names there, so `DROP USER` could not name that admin. The command now refuses such a name.
  [security.rs](../../tests/security.rs) checks that, and failed before. The cost: such an admin that exists already gets no new password from it, and still cannot be dropped.
- The loop in [the operators' guide](../../docs/operators.md#adding-and-removing-nodes) that waits for a drain reads two rows, and never ends, while two members share a name ([900](../900-a-drain-of-the-wrong-namesake.md)). The guide now says to use the `id`.

What 853 left open now has its line in the README. It has no test.
