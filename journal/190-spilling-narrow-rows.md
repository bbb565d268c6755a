# What spilling costs a join of narrow rows

**Problem.** A join whose build side is four times the budget may take three times as long as with ample memory. Wide rows took 2.2 times
as long, and 34 million rows of two integers 4.2 times (`tests/spilling_cost.rs`).

## What the profile showed
No function had more than 8% of the samples, so there was no one thing to fix. The counters said more:

- 1,738 MiB were spilled for two sides of about 520 MiB each. Rows and a hashed index came to about 50 MB for each of the 32 partitions,
  and a lane has about 24. So most rows went through a second level.
- Over a third of the CPU time was the kernel's. A batch cut 32 ways gives records of 4 KB, and each is one read.
- From reading the code: one task partitioned the whole build side, and swept all resident rows again each time that a third of the partitions went.
- With ample memory these keys are found in an array, in order. A hash left each partition one key in 32, too few for an array.

## Two steps
**Larger records, more partitions** (1f76ecf). Each lane gathers a 32nd of its part of the query's memory (1 MiB here) before it cuts it up,
which pays for up to 128 partitions, and spills by itself. When less than a quarter of the partitions would stay in memory, all go. Journal 070 turned
down write buffers because they could be larger than a small join's memory. These shrink with the query's share, down to one batch and 31 partitions.

**Remainders instead of a hash** (ca417ac). A key of one integer goes to the partition of its remainder by a prime, 127 here. A partition's keys
then differ by multiples of that prime, and divided by it they are as dense as the whole was. The division is one multiplication by the
prime's inverse, which also takes every other number out of range. Keys that share one remainder cost one level in vain: the next one hashes.

Seconds, with CPU seconds in brackets. One node with two threads, medians of three. All five columns ran at once, at a load of about 30 on 32 cores.

| rows | before, 128 MiB | larger records | and remainders | 8 GiB before | 8 GiB after |
|---|---|---|---|---|---|
| 4 million wide | 2.18 (3.9) | 1.39 (2.7) | 1.37 (2.5) | 0.64 (1.1) | 0.69 (1.1) |
| 34 million narrow, in order | 4.65 (8.0) | 2.23 (4.2) | 1.53 (3.0) | 1.02 (1.5) | 1.02 (1.6) |
| the same, shuffled | 4.53 (8.0) | 2.49 (4.8) | 1.62 (3.0) | 2.21 (3.4) | 2.19 (3.4) |
| the same, sparse keys | 4.92 (8.3) | 2.60 (5.0) | 2.31 (4.4) | 6.33 (8.1) | 6.28 (8.1) |

The first step meets the aim by itself, for any kind of key, but with little to spare: 2.2 by the clock and 2.8 in CPU time. Both stay. Narrow rows now spill
1,041 MiB, which is every row once, and the node's peak fell from about 100 MiB to about 80. At loads of 150 to 230 the clock gave
ratios of up to 4.9 for the same binary, and CPU time up to 2.8.

**What failed.** Remainders first applied to booleans too. Their bounds are always given as 0 and 1, not as the least value that was seen, so in the
partition of `true` nothing matched. The property test against nested loops found it at its 161st case. Booleans are hashed.

**Only reasoned about.** Hashing the key without its low bits would keep runs of ordered keys together, but does nothing for shuffled ones, and needs a new kind
of index. Packing the integers of a record would halve the bytes; with files in the page cache, copying them was about a tenth of the profile. On a slow
disk it may matter, and none was measured.

## What it shows about the join in memory
With sparse keys, spilling is now 2.7 times as *fast* as not spilling, since small tables suit the cache and every lane builds its own.
Large tables should be partitioned in memory too. That is not done.
