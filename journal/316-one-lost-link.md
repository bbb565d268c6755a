# Going around one lost link

**Problem.** With only the link between the catalog's leader and one other node cut, that node failed every query after 20 s, and said that it reached no majority. It
reached four voters of five. The leader took it for down, and would have made its replicas again after five minutes. Its leases ran out.

## Options
Only the last was built.

| option | why not |
|---|---|
| any voter forwards requests to the leader | It mends pins, leases and commits. But claims on slots are channels, Raft needs its own way, and the leader would need a second opinion before calling a node down. A lost link between two other nodes would still fail every shuffle once, after 3.5 s. |
| hand the leadership to a voter that reaches everybody | There may be none, and it does nothing for other links. |
| avoid one of the two nodes in every statement | The coordinator cannot avoid itself, and the node's replicas would go unused and fall behind. |
| **the transport relays the two nodes' connections through a third** | Chosen. Nothing above it changes, or knows. |

## How
A connection that has been silent for 2 s asks three other nodes to probe the peer, as in SWIM. If one reaches it, and a direct probe after that still fails, the
connections to the peer are ended and dialed again through that node. That takes until 2.9 s, and so comes before the 3.5 s at which the peer would be suspected.
The direct probe comes last so that a node which has just restarted is not taken for a lost link.

A tunnel carries the bytes that a socket would, hello included, on anonymous connections that are always direct. So tunnels cannot nest, and a dead node sets off no
chain of searches. The relay dials only addresses that it knows as members'. With TLS each leg is encrypted, and the relay, which holds the cluster's secret, sees the bytes.

A sound cluster sends nothing more. A lost node costs each node that waits for it three probes, at growing intervals of up to 16 s.

## Measured
| | before | after |
|---|---|---|
| five real nodes, the leader's link to one cut for 90 s, three nodes asked in turn | every query on that node failed | all answered; `/ready` stays 200 |
| simulation: five pairs of roles, each with both directions lost and each alone, clients on all nodes | all 15 fail: errors after 20 s on the leader's links, and waits of over 3 s again and again on the others | no statement fails; none waits over 5 s, or over 1 s once the first 5 s are past; the same when the link returns |
| simulation: a write stays open for 90 s behind the lost link | 40003 | it commits |

## Wrong guesses
At first each end found the loss by itself. When only one direction is lost, one end still hears the other, and began its search only after the other had hung up: a
statement took 5.61 s. Now the first to find it tells the other, through the relay.

The present relay was asked first and alone, since changing relays ends connections. When the relay itself lost power, waiting for it made a statement take 5.16 s.
Now all are asked together, and the present one is kept if it answers as well.

Probes were a few bytes long. A link that lost only packets over 1,000 bytes passed them and got no detour, and statements on it failed. Now each probe of a search, and its
answer, carries 1,600 bytes of padding: more than one Ethernet packet. Both directions are padded, or the end whose own large packets arrive would end the other's detour.
That alone changed nothing, as its test showed: the small probes of the silent connection were answered, and that called the search off. Now they do so only once, so this detour
begins after 5 s and not 3. The pings that decide whether a node is down stay small, since they are many. So a node *all* of whose links lose large packets is still not gone around.

## What is left
- The return to the direct link ends the tunnels, so statements that are using them start again. Letting them drain would need to know that no one-way message is in flight.
- A node carries at most 16 tunnels, which is about four lost links. Their buffers, up to 0.5 MiB for each direction that is stalled, were not reserved from the governor until [entry 318](318-where-the-pieces-meet.md).
- It was not run on a large cluster, or with a whole rack's links lost.
