# Packs: the small segments of parallel loads share files

## The problem

Sixteen COPYs of 17 GB into 400 nodes made 400,000 files of 18 KB, each with a sync of its own and one of its folder.

**Where the files come from.** The benchmark makes about 75 COPYs into hashed tables: 16 for each of three facts, about 6 for two more, and one for each of 16 dimensions. Each leaves one segment in each of 1,600 shards, on three nodes. That is 360,000 files, and merges write the rest. Rounds and flushes add next to nothing: our model, with 76 such COPYs into 400 shards, should make 91,200 files, and had 95,000 to 100,000 with its merges.

**The model.** 100 nodes of 128 MiB and one thread, on four cores of a busy machine, with 2 GB of Larkspur cut into the same 76 COPYs, sixteen at a time. Its segments are half the size of the real ones. Nothing here was run on 400 nodes.

## The options

| | Files | Built |
|---|---|---|
| Gather a statement's rows across its rounds and flushes | no fewer, by the count above | no |
| Gather the rows of concurrent COPYs in one segment | at best 21 tables x 4,800 = 100,000 | no |
| Append segments to shared files | a few for each node | **yes** |

Gathering across COPYs would cut the catalog's entries too, which packs do not. But a segment belongs to one intent, and gets its row ids from it. Each COPY may fail alone, and none may wait for another to end. And small nodes admit only two to four COPYs at a time, so there are never sixteen to gather.

## The design

A pack is a private matter of one disk (`storage/src/packs.rs`). A segment keeps its path, and the disk looks that up in a map before it opens a file. No message and no entry of the catalog changed.

- **One barrier.** The queue of syncs has one job at a time for the pack. It takes up to 32 waiting segments, appends them, syncs once and answers them all. They enter the map only then. A failure fails all, cuts the pack back and ends it.
- **Records start at 4 KiB blocks.** That wastes what small files did. But an append never rewrites a durable block, a search finds the next header after a damaged one, and a delete is a punched hole. So packs need no index file and no compaction of their own.
- **A second copy of a name gets a file of its own,** and the record goes once that is durable. So repair is as it was, and a torn duplicate can never hide an acknowledged record.
- **A segment is first written to a temporary file,** as before, and then copied. Receiving it into memory would have had up to 400 segments waiting on a node of 128 MiB. The copy is 2.5% of the load's CPU, so packs save syncs and inodes, and no CPU in memory-backed storage.
- **Only parallel loads use packs.** A file of its own is plain Parquet that any tool reads, and a lone write has nobody to share a sync with.

## The result

This change, [2665](2665-one-sample-for-a-copy.md) and [2666](2666-the-order-of-a-load.md) together, with the larger row groups that were taken out later, on the model in memory-backed storage. The machine's load was 100 to 240, so CPU times vary by a third. Pairs 2 and 3 ran back to back, and pair 1 did not.

| Pair | Core-seconds of the load, before and after | Files at its end | Three queries at once, over their cost 10 to 25 s later |
|---|---|---|---|
| 1 | 170 and 98 | 99,977 and 3,541 | 2.2, 1.8, 1.3 and 1.2, 0.8, 1.3 |
| 2 | 159 and 119 | 97,131 and 5,946 | 1.9, 1.3, 3.7 and 1.6, 2.4, 2.0 |
| 3 | 111 and 97 | 93,047 and 4,155 | 1.8, 2.2, 2.0 and 1.7, 1.2, 2.5 |

The 25 seconds after the load took about 12 core-seconds in both builds. So the CPU fell by 13 to 25% in the fair pairs, and queries straight after a load are not cheaper in any way that we could measure: they still open every small segment, and share the cores with the merges. A build with later changes of the catalog left 8,928 files.

The check of the promises ran once with ten kinds of fault, among them lost power, failed syncs, full disks and damaged files. Its nodes had packs, and no promise was broken.

## Wrong guesses

- We first took six loads running at once for the sign of a parallel load. Admission lets a node of 128 MiB run two to four, so it would never have been seen. Now it is three loads that each began beside another within a minute, or four at once.
- We expected the files to be the cost in CPU. All calls on them were 6% of the profile, and the statistics were 24% ([2665](2665-one-sample-for-a-copy.md)).
- We let the sender of a load buffer a quarter of its share instead of a tenth, for larger frames. On 100 nodes the profile gave about 2% and the total nothing, so it was taken out. On 400 nodes, where a frame has some ten rows, it may pay.

## Open

The catalog still lists every segment, which is a fifth of what is left of the CPU. A transaction still holds all of its listings in memory, so the limit of about 22,000 on small nodes stands. The loads that end before the third overlap, and all writes from queries, still make a file for each segment.
