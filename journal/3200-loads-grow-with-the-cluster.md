# Admission of loads grows with the cluster

**Problem.** 69 GB from 50 machines took 289 s, with 58% of the cores idle ([3040](3040-where-the-time-goes.md)). A load's first round has a short ticket. Once others wait it gives that up, and queues among the heavy statements,
where loads have half of the tickets: two, on nodes of 128 MiB, whatever their number. But a load is bound by the one node that parses and deals out its rows, and brings each of 400 others very little.

| Option | |
|---|---|
| More heavy tickets on a large cluster | Queries would get them too, and a query does use all nodes |
| A line of their own for loads | A statement that must run alone, and a group's limit on its statements, would no longer see them |
| Cheaper loads, by less than a round for each ticket | Every round leaves a segment in every shard |
| **Further tickets in the heavy line, for loads alone** | Chosen. Only this one was built |

A cluster runs one load for every four nodes, since the coordinator does a quarter to a half of a load's work. Memory bounds that at eight for each heavy ticket. The further tickets do not count against the limit,
so queries keep their half, and none is granted while a query waits. Below twelve nodes of 128 MiB nothing changes.

A write used to take 4 MiB on each node even when it was refused memory, which 48 loads cannot. Loads now share three quarters of the pool for that.

**It was not measured.** The rule has tests in the queue, but no cluster ran more loads than before, so neither the time of the 69 GB nor the nodes' memory under 32 such loads is known. The case `crowd` of `benchmarks/writes.py` is written for that, and has not been run.

## One COPY on more threads

**Wrong guess.** 3040 says that a COPY is parsed on one thread. It was parsed on up to four, and those nodes had one. The limit is now eight. Each parser still needs its own reservation.

| 1,439 MiB of Night's parcels into four nodes of eight threads, on 32 quiet cores, in turn | a812e062 | cfbf0406 with eight parsers |
|---|---|---|
| seconds | 4.6, 4.9 | 4.0, 3.6, 3.6 |
| core-seconds | 41.6, 42.7 | 48.3, 44.7, 44.1 |

The two builds differ in more than that limit. A third run of the old one was lost to a mistake in the script.

With more chunks in flight, an error of the cutter, such as an odd line end, could overtake an earlier chunk's bad value. The chunks in flight are now finished first.
Lines of the same unfinished chunk still come second, as they did.
