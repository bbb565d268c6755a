# Files within a small node

**The problem.** The loader fetched a row group whole, and held 256 MiB of them. A node may have 128 MiB, and a row group a gigabyte.

| Option | Gain | Price |
|---|---|---|
| The library's asynchronous reader | No blocked threads | It fetches whole column chunks |
| Blocking reads on the workers' threads | No hand-over | A folder or a store that hangs stops the node's queries |
| A thread for each reader | Simple | A reader that nobody polls keeps its thread, so a long UNION can use them all |
| **Blocking reads, a step at a time on a spare thread** | Holds a page of each column. No thread while it is idle | Two wake-ups for each megabyte of rows |

Only the last was built. A row group of 320 MB loads into nodes of 128 MiB.

**Wrong guess: that a page's size bounds its memory.** The first version asked for room before each page, by its header. Three experiments on nodes of 128 MiB refuted that.

| Experiment | Result | Cause | Now |
|---|---|---|---|
| 3,500 files with one damaged number each | a node at 8 GB, and one abort | The library allocates for any count that a dictionary or a delta encoding claims | Each page is checked before it is decoded, and a footer before it is parsed. gzip and Brotli stop at the declared size |
| 1,200 columns; 30,000 values of `char(4096)` into CSV | 185 and 225 MiB resident | A Zstandard context for each column, which the allocator does not see. Padding within one batch | One context for each thread that reads. A writer that has no room for them uses Snappy. Batches are cut by their widest form |
| Nine statements on files at once | four failed with 53200 | Each saw a large share when it began, and neither pages nor row groups can spill | Readers and exports take turns for a part of the pool |

A turn can be held by a reader whose consumer waits for another reader. So at first nobody waited for one longer than five seconds. On a busy machine the line took longer than that,
all waiters left it at once, and five of the nine statements failed. Now one waiter leaves only when no turn has been given for that long.
Encoders also took a turn for each row group at first. One that waited for it kept its scan's turn, which the running export needed. So an export now takes its turn before its first row, and keeps it.

Strings are decoded as views into their pages. A batch whose dictionary repeats a value of megabytes is then cut before anything is copied.

**What it costs.** Small nodes export wide tables with Snappy. DuckDB's Snappy file of `lineitem` has 201 MB, and ours with Zstandard 169 MB.

**What is left.** A page in the deprecated codec `LZ4` may be a frame, which the library expands to its end, up to 255 times.
