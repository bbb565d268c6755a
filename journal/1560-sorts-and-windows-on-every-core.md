# Sorts and windows on every core

**Problem.** On 32 threads, a sort of 12 million rows took 7.4 s of CPU, of which one thread had 4.5. A window took 6.5 and 4.3. Both were slower on 32 threads than on 4, since more
workers made more runs for the one that merged them.

**Roofline.** Sorting a word takes about 1 ns for each halving, so 20 ns. Making a key, and gathering a row of four columns from the outer cache, add about 20 each. So a pass is
some 60 ns a row, and two passes over 12 million rows on 32 cores would take 50 ms.

## Options for the merge

| | |
|---|---|
| Cut the input into ranges by a sample, and sort each | Not built. It is one pass cheaper, but the sample is known only at the end, so a sort that spills needs the merge as well. Ties make ranges of any size. |
| Each worker merges one range of all runs | Not built. A range has less than a batch of each run, so each batch on disk would be read many times. |
| **One task cuts the runs into slabs, and others sort those** | Chosen: `sort/merge.rs`. It replaces the tournament, in memory and on disk, and a slab's size is bounded whatever the ties. |

A slab is sorted from nothing, although its pieces are in order. That is affordable since sorting itself changed (`sort/packed.rs`): the bits of the keys that vary go into one word
with the row's place. Before, entries of 32 bytes were compared, and a numeric alone filled 17 of their 24 bytes of prefix.

A window with PARTITION BY needs no order among its partitions. So they are dealt by hash into the 32 shares that an aggregation uses, and each worker runs the old window on one at a time.

## Measurements

TPC-H's lines at scale factor 2 on one node, on a quiet virtual machine with 32 EPYC threads. Waits in ms, as the range of three runs in turn. The old build ran each query once in a run, and the new one twice,
of which the one with less CPU counts. The new build also has [1561](1561-workers-that-queue-on-one-thread.md) and [1562](1562-cheaper-sums-groups-and-scans.md).

| | before, 4 threads | 32 | after, 4 | 32 | from 4 to 32 |
|---|---|---|---|---|---|
| a sort by a numeric and two integers | 2,680 to 3,040 | 3,500 to 4,220 | 870 to 1,070 | 510 to 590 | 1.7 |
| rank and sum in 400,000 partitions | 2,830 to 3,030 | 3,260 to 3,780 | 490 to 550 | 170 to 190 | 2.7 |
| rank with no partition | 2,540 to 2,640 | 2,350 to 2,850 | 700 to 1,240 | 910 to 970 | 1.1 |
| 1.6 million groups | 260 to 270 | 150 to 160 | 170 to 180 | 80 to 110 | 2.0 |
| lines joined with orders | 120 to 150 | 100 to 110 | 80 to 90 | 60 to 80 | 1.2 |
| lines joined with themselves on two keys | 900 to 1,030 | 490 to 540 | 820 to 860 | 470 to 530 | 1.8 |
| CREATE TABLE AS | 1,000 to 1,380 | 1,080 to 1,330 | 860 to 1,090 | 960 to 1,160 | 0.8 |

**The aim of 5 times is missed everywhere.** On four threads the sort's CPU fell from 5.0 to 3.3 s, which is 270 ns a row and twice the roofline, and the window's from 4.4 to 2.0.

## What is still serial

- A write has one task for each shard, and a cluster of one node has four shards.
- A window without partitions is sorted by all workers and computed by one, at about 70 ns a row. So is one with `string_agg`, whose frame may need all memory.
- A join whose keys crowd builds its index twice, and converts its entries on one thread.
- An ORDER BY without a LIMIT is still sorted on the coordinator, now by all of its threads. Merging the nodes' runs there would cost one pass instead of two, and needs an exchange that keeps its senders apart. That was not built.

**A wrong guess.** The first build copied a worker's last run only if its own budget had room for two. With 32 workers it just had not, so the task that cuts did all the gathering: 2.9 s on one thread.
