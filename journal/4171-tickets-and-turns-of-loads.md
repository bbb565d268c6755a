# Tickets and turns of loads

**Problem.** [3200](3200-loads-grow-with-the-cluster.md) gave a large cluster 32 tickets for loads, but a COPY reached them only by first holding one of the 16 short tickets, and being asked for it back.
That takes 4 s, or 30 while other statements keep ending, and ends the COPY's round, which leaves a segment in every shard. Of 50 COPYs that began together on 400 nodes, 12 ran at once, and the last after 33 s. 35 needed two rounds.

| Option | |
|---|---|
| Every COPY starts among the heavy statements | A COPY of ten rows would wait behind heavy queries |
| A COPY trades its ticket once it has proved large, within its round | The 16 that find no heavy ticket would wait in that line while they run, and make the others there end their rounds |
| The leader tells loads from queries in the short line | It needs a new kind of claim |
| **A COPY that waits for a short ticket also waits for a heavy one** | Chosen. It holds nothing meanwhile, and no message changes. Only this one was built |

It does so only after 200 ms, and while its node sees a parallel load. So a lone COPY, or one that waits because of a crowd of queries, behaves as before. The most loads at once are still the short tickets and those of loads together.

Loads that wait make others give way, and each such turn costs a segment in every shard. So against other loads, a round now lasts at least 10 ms for each shard while its rows keep coming: 16 s on 400 small nodes, and nothing that shows on 16.
A short ticket is still given back at once, since a query may want it.

**What it costs.** On a large cluster with all tickets taken, a COPY may wait 16 s for a load to give way, where it waited 4.
In the model of [4170](4170-what-a-parallel-load-waits-for.md), whose cores are full anyway, more loads at once gain no time: the COPYs of `orders` queued for 152 of 666 s, instead of 280 of 533.
