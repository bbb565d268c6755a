# A join by ranks

**Problem.** Joining orders with their lines took 20 ns for each line. One shard of sixteen has every sixteenth order id, which is too sparse for an array. So it got buckets, at up to 28 bytes a row, and each probe compared a code and might walk a list.

| option | |
|---|---|
| A sparser array | Not built. It would take 64 bytes a row here. |
| A merge join | Not built. No reader may trust an order that is not recorded, and loads seldom leave one. |
| **A bit for each possible key, and the count of set bits before each 32** | Chosen, for up to 80 possible keys a row: `join/ranks.rs`. A key's rank indexes an ordinary array. The bits are also the runtime filter, which is then exact. |

By itself it gained 2.9% of twelve Larkspur queries ([1720](1720-a-flat-profile.md)). That build found a rank in one loop on words of 64 bits, which took over 3 ns. It now takes several passes on 32 bits, which was not timed apart.

Workers that fill one index together also no longer sort rows that come in order, and start at different regions.
With both, TPC-H's lines joined with orders on four quiet threads went from 261 to 315 ms of CPU to 178 to 182, and joined with themselves from 1,014 to 1,320 to 739 to 784.

**It does nothing for such joins on hundreds of nodes**, where a shard has one key in a thousand. They keep their buckets.
