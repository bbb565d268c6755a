# CLUSTER BY is an order that nobody trusts

## The problem

A hash index does not serve a range, nor a tenant with a tenth of the rows. Those need the rows to lie together. But fresh loads, inlined rows and older segments do not have the declared order.

## Options

| Option | Verdict |
|---|---|
| A flag of order in each segment's summary, for merges and bisection | Not built. It changes a stored format, and no reader needs it yet |
| **Sort before writing, and let the recorded bounds of each row group speak** | Chosen. Bounds are true in any order, so a wrong belief about order cannot change an answer |
| Sort old segments in the background after ALTER TABLE | It needs that flag, and nobody could tell when it is done. ALTER rewrites the table instead, as PostgreSQL's CLUSTER does |

A load is sorted before its rows get their ids, so it stores none. A merge stores them already. Both use the ordinary sort, which spills, on runs of 512 MiB. That bounds the spill of a load of any size.

Large segments are never merged with each other. A table that grows by many loads therefore has one sorted run for each large segment, and a tenant's rows are in one or two row groups of each.
