# Plans that spare work on rows

**Problem.** On 400 nodes that share 32 cores, short queries waited behind the mix's 7.8 core-seconds a query. The planner priced bytes
well and work on rows hardly at all: a scan cost nothing.

Each idea was first written out by hand in SQL, or forced by a setting, and only those that paid were built. All figures are milliseconds
of CPU on 16 nodes with 2.76 GB, which is the same data a node as at 400. They are medians of five or more alternating runs on a busy machine,
where the same plan differs by a tenth.

| idea | query | as it was | by hand | built |
|---|---|---|---|---|
| Build on the side whose keys lie close together, so that the other's scan skips row groups | 04 | 280 | 152 | **yes** |
| Merge partial results after their shuffle, before the join | 09 | 758 | 630 | **yes** |
| | 03 | 968 | 938 | |
| Try a top-N on the rows up to a threshold ([167](167-thresholds.md)) | 13 | 585 | 306 | **yes** |
| Aggregate line items by order, below the colocated join | 01 | 654 | 1,612 | no |
| Aggregate by date, below the calendar | 01 | 654 | 648 | no |
| Group by the department's id, and join its name afterwards | 04 | 346 | 310 | no |
| Build on the broadcast dimension rather than on a node's fewer facts | 03; like 12; like 13 | 687; 137; 133 | 765; 128; 130 | no |
| No pass that drops NULL keys before a reduction | 08; 16; 20 | 573; 868; 695 | 547; 773; 687 | no |

## What was built
- **Spans.** A join already passed its least and greatest key to the scan under its probe side. But query 04 built on 370,000 line items
  rather than on 403,000 orders, and so read all line items where a sixth would do. The table's sample shows that the orders that pass a
  filter on dates have ids close together. A column's estimate now has that span, a scan has a price, and the side to build on is chosen by what
  it lets the scan skip. At first that also lowered the join's price, and `tests/bytes.rs` failed: on eight nodes query 04 took another order and moved 22.6 KB for 16.7. The planner does not know whether the other table is stored in that order. If it is not, rows are still dropped in the scan.
- **Merging on arrival.** At 400 nodes a node has 1.3 orders for each of its customers, so query 09's early aggregation leaves 15 million rows
  for 260,000 customers. Each of them was given a name and an email, and grouped by both. They are now merged where they arrive, if that halves them.
- **No measuring of a lookup.** A table joined to a replicated one on a column whose statistics show no value twice cannot grow. Query 02 loses a stage.

With them, and no more bytes: query 04 went from 284 to 174, query 09 from 780 to 639, and query 02 from 69 to 60. TPC-H 0.5 on 8 nodes moves
what it did, but for query 18 (entry 167). None of this was timed on 400 nodes for this entry.

## Wrong guesses
- We expected the most from aggregating below a join, since query 01 is the dearest of the mix. Three line items an order do not pay for a hash table
  of 150,000 orders, and the calendar is already joined to the smaller side. Its scans and arithmetic alone take 350 of its 654.
- We expected a table of unique, dense keys to beat one with a hot key and long chains, even at twice the rows. It did not.

## What is left
On 16 nodes, query 03 would move less and take less CPU as a broadcast (4.0 MB and 711) than as it is planned (4.5 MB and 968). The planner prices a dense
key at 1.5 bits where it takes next to none. At 400 nodes it is a broadcast already, and we did not want to make all dense broadcasts look cheaper there unmeasured.
