# A calendar that is joined with itself

**Problem.** TPC-DS 72 at scale factor 2, on eight nodes of 512 MiB, took 11.7 core-seconds, which is 46 times DuckDB's. It joins one year of a calendar with the same calendar by week, and that with the inventory.
The planner expected 475,000 rows, built a table on them, and got 24 million. It spilled 3.7 GB, and the stage was not stopped. We did not find out why not.

The planner knew that a year of a long calendar has a large share of the facts. But it knew that from the span of the keys that pass a filter, and a join narrows only the span of its own key.
So 2,000 days seemed to be scattered over two hundred years.

| option | |
|---|---|
| Take any thinned dimension to lie within its facts' span | Not built. All Novembers would then match every fact. |
| Join the two samples | Not built. Two samples of a calendar have few weeks in common. |
| **A join that keeps under a tenth of a key's span marks the other columns of that table** | Chosen. A marked key is taken to lie where the facts are. |

The mark changes nothing unless the facts use only a part of the key's span. The query now takes 0.5 core-seconds, and no plan of Larkspur changed.
