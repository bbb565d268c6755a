# A join's table is made by all workers

**Problem.** Workers read the build side together, but one of them copied its columns and filled its index, while the others waited. Much of that time is page faults.

| option | |
|---|---|
| A table for each partition of the keys | Not built. Every probe would pay for choosing a table, and rows would no longer have one numbering, which dictionaries and searches rely on. |
| An atomic exchange for each row | Not built. A locked instruction waits for its cache miss, so misses no longer overlap, and a hot key serialises all workers. |
| Each worker reads all keys, and inserts those of its own range | Not built. The CPU grows with the workers. |
| **Workers take rows, sort them by region of the index, and lock a region at a time** | Chosen: `join/linking.rs`. Keys that come in order need no sort. |

Each column is one allocation that is cut into the places of its pieces, filled side by side and joined again, so the peak of memory is as it was. A worker is used for every 131,072 rows, if that makes at least three. Smaller tables
take the old loop, which needs no sort and no second pass.

**Its gain in waiting has not been measured**, since no machine had idle cores. Its cost has, roughly: Larkspur 14, whose table has repeated keys, went from 59 to about 70 ms of CPU with four workers,
and 01, whose keys are unique and in order, stayed at 144. The first thing to run is a large join on 4 and on 32 threads.

**Still on one worker:** receiving the batches, uniting dictionaries, the bits of an array's filter, the check for collisions of hashed keys, and the first fill of the chains.
