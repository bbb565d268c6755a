# The column cache

**Problem.** A scan took about 1.6 ns for each value: 0.55 to copy its page out of the kernel and check it, 0.4 to sum the differences, and the rest to pick and widen ([2840](2840-where-a-nodes-cpu-goes.md)).
It paid the first two for a whole page, however few rows a filter had left. DuckDB keeps its blocks in a buffer pool, and reads them in place.

| option | |
|---|---|
| A format that is packed from a base, and so can be read at any row | It needs a new version of segments, and still copies and checks every page |
| Keep the stored pages | It saves the copy, and not the sums |
| Keep Arrow's arrays, in the cache of pages that lookups use | Eight or sixteen bytes a value. That cache has one lock, and a scan that is larger than half of it pushes out its own start |
| **Keep each number as its offset from the chunk's least, in one, two or four bytes** | Chosen. Texts are kept as their dictionary and narrow codes, or uncompressed |

A comparison with a constant becomes a range of offsets, and is tested on those without widening them. That also holds for pages of 64-bit types that are not cached.

**Its memory is lent.** The other caches reserve theirs, which makes every statement's share smaller. Half of a pool of 64 MiB could not be taken so without more spilling. A loan is in no account,
and is recalled when reservations need the room, before a large step, and before the backstop cancels anything (`memory/src/loans.rs`).

**What stays.** A chunk is cached at its second read, if there is room. Nothing is pushed out for it. But once eight times the cache's size has been turned away, all counts are halved, and chunks that fall to zero go.
So a cycle of scans that is too large keeps a fixed part of itself, and a new workload takes over after a few of its scans. Upkeep does not use the cache, since it must find damage.

A scan still opens each file, so a missing one is noticed. At first an overwritten one was not: the answers were right, but a test that expects a scan to have the file repaired failed.
So the cache now compares the file's inode and time of change. A pack that gets a new segment or a hole therefore loses its cached columns.

With many workers, each used to open every file for one or two row groups. A worker now claims up to 16 groups at once, and fewer toward the end.

## Result

CPU ms, as medians of three or four. Two clusters were asked in turn, query by query, on four cores of a machine whose load was over 200. The later build also has the first half of [2842](2842-fewer-page-faults.md) and [2843](2843-turns-side-by-side.md).

| TPC-H, scale factor 4, one node of 8 GiB | before | after |
|---|---|---|
| query 06, which is only a scan | 203 | 84 |
| queries 03, 14, 15 and 21 | 251, 167, 179 and 541 | 135, 85, 82 and 313 |
| queries 10, 11 and 18, which gained nothing | 680, 66 and 1,366 | 697, 73 and 1,476 |
| geometric mean | 277 | 195 |

On 24 nodes of 128 MiB, reading and checking fell from 3.6% of Larkspur's samples to 0.4%, and scans from 18% to 14%. The busiest nodes' peak rose from 66 to 101 MiB, with the free pages of 2842.

**What it does not help.** The first two reads of a column, and whatever does not fit. A node of 128 MiB has room for about 12 million values, so at 69 GB on 400 nodes only a part of the facts would fit. That size was not measured.

**Wrong guess.** We expected small nodes to gain nearly as large a part of their scans as large ones. Much of theirs is the cost of each segment and batch, which the cache leaves as it is.
