# Wide rows stay in place

**Problem.** A semi or anti join shuffled every column of its wide side unless the other side was distributed by the key. The rewrite of [2685](2685-the-shapes-that-tools-write.md) sends the table's distribution key along, so it never applied where that is a UUID.
A window moved all columns unless a filter kept only its first rows. Keys that were passed into a subquery went to every node in full, at 16 bytes each.

| Option for joins | Verdict |
|---|---|
| Send the rows' ids with the keys | Not built. Ids return in 2 bytes where keys take 6 to 16, but only a scan has them, and a computed key or a held result has none. |
| Give the scan a runtime filter through the stamp and through `key_bucket` | Not built. Such scans were a small part of these queries, and the rows that pass lie in every page. |
| **Let the lookup join shuffle the other side too, and send back only keys** | Chosen. It is priced like any other plan. For a semi or anti join the rarer kind of key comes back, with or without a match. |

A window over one table may now always send only its keys and ids. Passed keys may travel as buckets, as those of a reduction do.

A reduction was also priced by the share of rows that pass the join's whole condition, although it goes by the keys alone. One join with an inequality broadcast 14 MB of buckets that dropped nothing. It is now priced by its keys.

## Figures

Night at 1.5 GB on 16 nodes, three runs in turn on an overloaded machine. They include the gains of [2880](2880-texts-and-uuids-travel-as-numbers.md).

| | CPU, s: before | after | MB: before | after |
|---|---|---|---|---|
| n08, an anti join | 3.06-3.76 | 1.51-2.21 | 59.2 | 20.7 |
| `EXISTS` that keeps 43% of rows with five texts | 1.44-2.06 | 0.73-0.90 | 25.2 | 8.9 |
| `row_number` over rows with four more texts | 2.05-2.81 | 1.04-1.37 | 46.2 | 33.4 |
| n04, passed keys | 0.55-0.66 | 0.47-0.70 | 15.2 | 4.0 |

With the new frames alone, n08 moved 36.2 MB.

**Open.** An inner join whose other conditions drop most pairs still moves its wide side, since nothing tells the planner of that beforehand. A sort and a top-N fetch no more columns late than they did.
