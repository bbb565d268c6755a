# Faults under the live workload

**The aim** is that the slowest 1% of a fault's minute waits under 1 s. [1583](1583-faults-within-a-second.md) has the design. These runs had 16 nodes in three domains, 1 GB, 100 joins and 20 commits a second,
and no client on a node that failed. Other work kept the machine's 32 cores at a load of about 200, and its disk busy.

| one run each | slowest 1% of the joins, s | the longest | of the commits, s | wrong or failed |
|---|---|---|---|---|
| the leader is killed | 0.34 | 0.84 | **1.9**, with a median of 0.9 | none |
| a domain without the leader is stopped for 30 s | **3.3** | 4.2 | **12.3** | none |

At three times those rates the machine was overloaded even without a fault: the slowest 1% was 3.4 s, and half of the transactions were never sent. With the domain stopped it was 21 s. No checked answer was wrong.
So only the first figure shows anything, and **the aim is not shown for a lost domain**. Added nodes and a lost domain with the leader were not run.

**A suspect for the second row.** Its 3.3 s is the time that it takes to find a silent node. A pull of the feed also goes to the leader only within a second of the last small commit.
With commits as slow as these, a node whose voter had stopped may have waited for it, and all of its statements with it. That was not confirmed.
Sending every slow pull to the leader was not tried: after a load, hundreds of nodes would do so at once.
