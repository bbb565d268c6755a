# Watching the source's catalog

## The problem

PostgreSQL sends nothing for the rows that `ALTER TABLE` rewrites or attaches, and its descriptions have no column numbers. So the tables could differ for good while the state was `streaming` (bug 3505).

## The design

Before each commit, an ordinary connection reads the followed tables' rows of `pg_class`, `pg_attribute` and `pg_inherits`, without locks. They are compared with a baseline in our catalog.
A look is left out if the last one has seen all that is to commit, as in a backlog. At first that was judged by the end of the log.
The random histories then had a rewrite applied: the stream can have a transaction before queries see it. So it goes by the xids in the look's snapshot. An event trigger on the source would be exact, but needs a superuser and changes the source.

### Where to stop

The catalog is today's, and the stream may be far behind.

| option | verdict |
|---|---|
| At once | Earlier transactions stay unapplied. Kept for a partition that is gone, which leaves no row with an xid |
| At the end of the log | Later transactions are applied to wrong rows, and a user who waits for a mark is misled |
| At the table's next description | It may never come, and each connection begins with one |
| Before the first transaction whose xid is not below the `xmin` of the changed row | Chosen. It is exact but for transactions that overlap the change |

### What counts as a rewrite

`USING` without a new type shows only as a new file and a new `xmin` of the column. Each refinement came from a false alarm:

- TRUNCATE and VACUUM FULL give a new file too, and `SET DEFAULT` a new `xmin`. But only ALTER TABLE gives the table of large values a new oid. A table without one keeps the doubt.
- Any rewrite clears `atthasmissing`, and so touches a column that was added with a default. There the first rows are asked whether they have that `xmin`.
- A change of one column's type also gave the columns after it a new `xmin`. The source code had not suggested that, and an older test found it. So a retyped column explains those.

A partition that was made as one had no rows. That shows in a column whose `xmin` and `cmin` are still those of `ctid`, since ATTACH rewrites all others.
A random history with a crash disproved that: recovery sets every `cmin` that it replays to 0. So a `cmin` of 0 is believed only if that of `pg_inherits` has survived, and the rows of `pg_attribute` are in the order of their making. After a crash, a new partition can thus stop a subscription for nothing.
Any other new partition is asked for rows that are no younger than its ATTACH.
The random histories found that too weak, since updates can replace all such rows before the look. So it also counts as filled unless the row in its first slot is still there.
Bug 3517 showed that a greater xid proves nothing either. So an empty table that is attached, and filled by another transaction before the next look, stops a subscription for nothing. A stop can be skipped, and a missed row cannot be seen.

A partition's own TRUNCATE is not sent either. It gives a new file, as VACUUM FULL does, but leaves `reltuples` at -1. After an ANALYZE, the first row tells: it is younger than the file.

### Ending the stop

The stop is written into the baseline, since its traces can vanish: the partition is dropped again, and our rows are still wrong.

| question | answer |
|---|---|
| Should the new copy replace our rows? | No. Users and other subscriptions may have written some. It waits until the table is empty |
| Should `copy_data = false` accept the rows as they are? | No. An admin who adds another table would give up a due copy unawares |
| Then how does one keep the rows of a dropped partition? | By SKIP, at an odd position, where no record can begin. It has a digest of what the error names (bug 3517). While it is stopped, the position does not move |

### Upgrades

A subscription from before version 10 takes the catalog as it finds it for its first baseline. In a rolling upgrade by hand, the first build missed a rewrite: it had found it, started again from the stored tables, and so lost the baseline.
Baselines that are not stored yet now outlive an attempt, and are stored as soon as the version allows.

## Not noticed

- A TRUNCATE that names every partition of a published root. It looks like the TRUNCATE of the root that is still to come in the stream.
- A `USING` that comes with a new type is left to the admin, who must give the same one here.
- Changes of the publication itself, which are the admin's choice.

## The random histories

The last build ran 480 without a difference, of which 99 kept PostgreSQL's subscriber as their oracle to the end. The others were compared with the source alone from the step at which that had failed. The aim was 2,000.
Earlier builds ran about 1,900, and showed the misses that are told above: the transaction that was not visible yet, the updated rows, and two forms of the crash.
