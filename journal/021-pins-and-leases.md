# What a query pays for its snapshot

**Problem.** A snapshot must include every acknowledged write, and its files must stay while the query runs. Every query
asks for one, so its cost is in the wait and in the bytes of the shortest queries.

## Options (only the chosen ones were built)

| Question | Options | Chosen |
|---|---|---|
| Is the leader still the leader? | A lease needs no messages, but rests on clocks. A read index asks a majority. | The read index: no clock may cost a right answer. |
| Where is a pin kept? | In the log: an fsync on a majority, twice a query. In the leader's memory: a second message to release it. Nowhere. | Nowhere. |

The horizon stays 30 seconds behind the latest version, so a new pin is covered with no entry. A node that still holds pins
names its oldest every five seconds. A new leader starts by waiting 30 seconds. The leader counts its own ticks, so being
paused does not end everybody's lease. If a lease ends too soon all the same, nodes answer 72000 below the horizon.
The price is that dropped files stay for at least 30 seconds.

Intents are in the log, since collecting an aborted write's files must be final. Only their leases are in memory.

## Measured

The runs of journal 020: 2,000 pins, one after the other.

| | 4 nodes | 16 | 400 |
|---|---|---|---|
| bytes for a pin, with the read index | 585 | 616 | 673 |
| median | 0.17 ms | 0.23 ms | 0.20 ms |
| slowest 1% | 0.5 ms | 4.4 ms | 3.6 ms |
| a pin just after the leader stops | 2.9 s | 2.6 s | 2.4 s |
| a pin just after the leader is paused | 3.4 s | 3.1 s | 3.3 s |

With the read index taken out, the test that wakes a deposed leader got a stale snapshot. With renewals ignored, the test
that holds a pin beyond its lease got 72000. So both tests can fail.

**Room for slots.** The cluster-wide slot against deadlock belongs in the same call: the request names a class, the leader
queues it beside the leases, and renewals list the slots held, which is how a new leader learns of them. Unlike a pin, a slot
needs a message to release it.
