# The hash join

**Problem.** DataFusion's join does not spill (journal 002), and a node may have a few MiB for ten joins. Ours must be as fast as
a good single-node engine when it fits, and must finish when it is granted nothing.

Times are processor milliseconds on one thread, best of three, from `crates/operators/src/tests/speed.rs`: 8 million probe rows
in random order, one bigint key and one payload a side. The machine was overloaded: the same binary varied by up to 50% from run to
run, so only large differences mean anything.

## One table for every key
Every key becomes one 64-bit code. Integer keys, however many, are the digits of one number, counted from the build side's least
values. Other keys are hashed, and the build tries seeds until no two of its keys collide. So a chain holds only equal keys: semi, anti
and mark joins never walk it, and a probe compares strings once a row and not once a match.

| build keys | ours | no array and no sieve | DuckDB 2.0.1, one thread |
|---|---|---|---|
| 100,000, dense | 61 | 139 | 52 |
| 2 million, dense | 158 | 621 | 847 |
| 2 million, one value in 16 | 456 | 670 | 959 |
| 100,000, sparse | 201 | 144 | 256 |
| 2 million, sparse | 689 | 716 | 725 |
| 100,000, sparse, 5% match | 80 | 104 | 67 |
| 2 million, sparse, 5% match | 312 | 352 | 346 |
| 500,000, sparse, 4 rows each | 1,072 | 1,064 | 1,200 |

These are from commit 47c969d. DuckDB's figures also hold its table scan and two `max` over the output, so they say only that we are in its class. In the plain
"sparse" rows our two columns run nearly the same code: 201 against 144 is the noise. The array for dense codes is a clear gain. The
sieve (a bit for each key, tried first while most probes miss) gained 11 to 23%, which is within the noise; it stays because it is
small and switches itself off.

**A wrong guess.** The first lookup made two passes, the first with no branches, expecting mispredictions to be the cost (commit
47c969d has it, with switches for all variants). A plain loop was no slower on small tables (152 against 201) and slower on large ones
(839 against 689), but so were the two passes without the loop that first touches every slot (891). Touching the slots and then a plain
loop gave 660 and 766, beside 802 and 768 for two passes in the same minute. So the touching was the gain, and the two passes went.

## Spilling
Rows are not partitioned until memory is refused. Then a third of the 32 partitions go to disk at a time, and the rest stay in one
table. All partitions of a side share one file and are chained on disk, so they need no write buffers. (A buffer and a file for each
partition was only reasoned about: at 64 KiB each it is 2 MiB a side, more than the join may have.) Each pair of partitions puts
its smaller side into the table, which disposes of most hot keys. A pair that does not shrink is joined block by block.

| pool, for 2 million sparse keys (about 90 MiB as a table) | ms | MiB spilled |
|---|---|---|
| ample | 790 | 0 |
| 96 MiB | 651 | 53 |
| 24 MiB | 509 | 125 |
| 4 MiB | 1,010 | 158 |
| nothing | 1,623 | 308 |

Spilling was *faster* at a quarter of the memory, probably because a partition's table stays in the cache. The files stayed in the page cache
too; a slow disk was not measured. It suggests partitioning large tables in memory as well, which has not been tried.

## Not done
One task builds the table, however many lanes probe it. Only key ranges and up to 16 keys reach the scan below (`ProbeFilter`), not the sieve.

Journal 073 has since replaced the slots with buckets, dropped the sparse arrays, and offered the sieve to the scan.
