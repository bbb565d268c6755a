# Row groups on every core

**The problem.** `CREATE TABLE AS` gained little from 4 threads to 32. A write had [one task for each shard](1423-whole-columns-through-a-client.md), and a node starts with four shards.

**The roofline.** Copying `lineitem`, 6 million rows, takes 6.7 s of CPU on one node. In a profile, three quarters of it are statistics and encoding, and most of the rest is the scan. Both can be done for each row group by itself.
Only dealing the rows out and appending to the files must be serial. Those had about 1% of the samples, which is a lower bound, since some stacks were cut short. So 32 cores allow 0.2 s, plus the time in which the disk syncs 270 MB.

| Option | Gain | Price |
|---|---|---|
| Several segments at once for each shard | Little new code | Eight times as many files for a write of middling size, which compaction must merge. Rows lose their order |
| A task for each column | Keeps the segments | One long text is often half of the work, and a narrow table gains nothing |
| **A task for each row group, appended in order** | Keeps the segments and the order | Holds a group of rows for each core |

Only the last was built. A shard's task does not even copy the rows: it notes which rows of which batches make the next group. So a shard whose rows are rare would keep many batches alive.
Past 20 MiB, or at the first refusal of memory, it encodes its rows itself for the rest of the write, as it did before.

**Wrong guess: that the four tasks were the limit.** With row groups alone, hardly more threads had work. The task that deals the rows out called `yield_now` after each batch. Tokio keeps such a task in a list of its thread,
where no other thread can take it, until that thread runs out of work. The thread's next work was the writer that the dealer had just woken. So dealer, writer and encoder took turns on one core.
[1561](1561-workers-that-queue-on-one-thread.md) found the other half of this: the woken task cannot be taken either. The feeding tasks now wake themselves instead, which puts them in the queue that idle threads steal from.

**Measured** on one node of 32 threads, two runs each, with a switch for each change. The machine was overloaded ten to twenty times, so seconds said nothing. The figure is the mean number of threads that ran or were ready to,
from `schedstat`. It shows which change frees the work, and is no speedup.

| | Same distribution key | Another key | CPU seconds, same key |
|---|---|---|---|
| before | 0.8, 1.7 | 3.4, 2.6 | 7.1, 7.4 |
| row groups alone | 1.5, 1.5 | 3.1, 3.3 | 6.3, 6.2 |
| waking themselves alone | 2.5, 2.8 | 5.1, 5.5 | 6.6, 6.6 |
| **both** | **5.9, 5.7** | **9.5, 7.1** | 7.3, 7.3 |

**What it costs.** On a node of 512 MiB and 16 threads, we wrote four tables, from narrow ones to 1,200 columns and values of a megabyte, once each way. They got as many segments as before. The widest took the node's peak from 277 to 314 MiB,
and its files grew by 8%, probably because groups that end by their bytes are now an eighth shorter. With all four at once, the peak was 392 MiB before, and 314 now.

**What is left.** The aim of five times from 4 threads to 32 is not shown by this. Replicated tables, `UPDATE` and `DELETE` still have one writer on each node.
