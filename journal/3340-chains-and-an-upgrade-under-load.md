# Chains, and an upgrade under load

**Problem.** Clones, `UNDROP`, `AS OF`, incremental backups, Iceberg appends, subscriptions, kept work, rewrites beside writers, narrow tables and batched upserts had scripted tests, but nobody had recorded their clients while nodes fail. Nor had anybody recorded a rolling upgrade.

**Options.**

| | |
|---|---|
| Add them to `check/run.py` | CI runs that for most of its time limit. A stream there also ends at its first unknown outcome, so a table has a short history. |
| Numbered batches, as in the scene `lake` | Simple, but rows never change in place. It suits Iceberg, which is only appended to, and is used there. |
| A chain | Chosen for the rest. |

A chain is a series of transactions that each add one to row 0 of their table. SQLite runs each first, and the writer repeats it until it knows that it is saved. Two tries conflict in row 0, so only one can commit.
A digest of the table then names its own version. It is judged in the same way whether it came from the table, a clone, the past, a restore or a subscription: it must be SQLite's, and its version must fit a window of time.
For a clone, a past state or a backup, that window is the one of the call that made it. After a jump of a clock, `AS OF` is only required to give some whole version.

**What the runs showed** is in [3341](3341-the-last-check.md).

**What did not work.**
- The upgrade first restarted old nodes with the old launcher. That refuses a `cluster.json` which the new one has written. Old nodes are now killed only before the first step, or just before their own.
- With the scenes' spill quota of 14 MiB, which is meant for `crowd`, a sorted export got 53100 by right. The upgrade has 256 MiB.
- PostgreSQL listened on loopback, which nodes in network namespaces cannot reach. It now listens on the address from which the check reaches them.
- `tenants` first allowed a rewrite no error. One in 25 got 40001, while another node was killed: its last step outlasted the two seconds for which writers wait. That loses nothing, and is now a known issue which the scene allows.

**Not covered.** No scene makes sure that a hot shard's queries are spread, uses a REST catalog, or restarts a subscription's source.
