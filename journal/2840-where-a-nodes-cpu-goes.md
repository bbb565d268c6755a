# Where a node's CPU goes, and why there is no single loop yet

**Problem.** The plan was one loop for scan, filter, probe and partial aggregate, with no stream or record batch between its steps. It had been estimated at 15 to 25% of the mix. We profiled first, with call graphs.

The figures are shares of all samples, on a busy Xeon. Larkspur had 4.2 GB on 24 nodes of 128 MiB, which gives each node the rows that one of 400 has at 69 GB. TPC-H had scale factor 4 on one node of four threads.

| | Larkspur's 22 queries | TPC-H |
|---|---|---|
| scans, with their filters | 18 | 60 |
| of those: reading and checking pages | 3.6 | 14.2 |
| summing differences | 2.9 | 9.5 |
| Zstandard | 1.0 | 6.1 |
| the allocator | 10.0 | 5.7 |
| page faults and purges | 6.3 | 6.2 |
| the streams themselves, their meters and their clocks | about 2.5 | about 2 |

So the streams are cheap. What a single loop would save is the rest of a batch's fixed cost: arrays, schemas and buffers that are made and dropped. In query 01, which has the longest pipeline, loops over values
have 45% of the samples. The allocator has 9%, system calls 8%, and the rest is a tail in which no function has 1.5%. To be rid of that tail, every operator and expression would have to work on buffers instead of on Arrow's arrays.
**That rewrite was not begun.** We took the items that stood out instead:

| change | entry |
|---|---|
| Columns that are read again stay decoded, and comparisons run on their narrow offsets | [2841](2841-the-column-cache.md) |
| Free pages stay, and large blocks share an arena | [2842](2842-fewer-page-faults.md) |
| The turns of a colocated join run side by side | [2843](2843-turns-side-by-side.md) |
| Runs of one key are summed without hashing | [2844](2844-runs-of-one-key.md) |
| A thread remembers the schemas that it has made for other forms, and a whole batch is not sliced | Together under 1% of query 01 before. Not measured apart |
| A probe by a dictionary looks each entry up once | Not measured |

## All together

Two clusters were asked in turn, query by query, with reuse off and after a round or two to warm up. They shared four cores of a machine whose load was 200 to 300, so these are CPU times and no waits. Both builds were incremental. Every answer that was compared was equal.

| mean CPU ms of a query, in three rounds | 5e4a89fa | after | geometric means |
|---|---|---|---|
| Larkspur's weighted mix, 4.2 GB on 24 nodes of 128 MiB | 189, 181, 182 | 185, 169, 165 | 174 to 163 |
| TPC-H, scale factor 4 on one node of 8 GiB, without 2844 and the arena's huge pages | 352, 347, 469 | 305, 270, 361 | 277 to 195 |
| TPC-DS, scale factor 1 on one node of 4 GiB, to which nothing was tuned | 114, 95, 108 | 101, 85, 103 | 55 to 49 |

With the same build on both, Larkspur's second cluster took 2 to 6% more than the first. The worst of TPC-DS were queries 84, 80, 51 and 47, at 1.2 to 1.4 times; we did not find out whether that is noise.
**Small nodes gain under a tenth, which is far from the aim.** 400 nodes were not measured.

## Worked out, and not built

| idea | why not |
|---|---|
| Summing only the blocks of differences that have a wanted row | With one row in a hundred wanted, 72% of the blocks have one |
| Widening while differences are summed | It saves about 0.15 of a value's 1.6 ns, and nothing once a column is cached |
| Mapping files instead of reading them | A disk that fails or hangs would kill or stop the process |
| Batches of 32,768 rows | A batch and its intermediate results already take about 1 MB of a second-level cache of 2 MB |
| Never flushing jemalloc's thread caches | It is worth about 2%, but a sleeping thread could keep 3 MB |

Profile-guided optimisation is the known remedy for such a tail. It is still not in the package's build.
