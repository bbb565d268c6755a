# The console: where its data comes from, and who may ask

**Problem.** A page on every node must show a cluster of 400 without loading it, and is a new door into a node that has a budget.
The options below were reasoned about; only the chosen ones were built.

## Data
| option | why not |
|---|---|
| every node pushes its figures to the leader | costs every idle node traffic, whether or not anybody looks |
| the console has calls of its own | a second way to the same facts, with its own rights to check |
| **fixed statements on the `shardline` views, in the user's own session** | chosen: what the page shows, psql can show |

Its statements are hidden from the history. A node keeps only its latest, and an open page would push out all others.

One reading, at 400 nodes on one machine, each with four statements of 300 bytes in its history. Bytes are all traffic on loopback, the
answer to the browser included; the machine was busy.

| view | on the wire | of that, to the browser | took |
|---|---|---|---|
| nodes and memory | 151 KB (267 KB the first time, with new connections) | 96 KB | 38 ms |
| copies, moves | 16 KB, 8 KB | | 28 ms, 10 ms |
| queries | 791 KB | 118 KB | 46 ms |
| tables, advice | 75 KB, 72 KB | | 36 ms, 57 ms |

So the rest between readings grows with the cluster: 14 seconds here, which makes about 70 KB a second, or 175 bytes for each node. The idle
cluster sent 39 KB a second. Fuller histories cost more, up to the 2 MiB that the view gathers. The node that served the page grew from 12 to 23 MiB. Advice was first read as
often as the tables, until it took 0.25 s on Larkspur's history, against 5 ms for the other views. It is now read every 30th time.

## Who may ask
| option | why not |
|---|---|
| HTTP Basic | the browser sends it by itself, also for another site's form; a hash and a call to the leader for every request |
| a cookie | the same first fault, and cookies ignore ports, so nodes on one machine would share and overwrite them |
| **a token in a header that the page sets** | chosen: no other site can make a browser send it |

A cluster without passwords has no secret to put in the header. There the header's mere presence stops forged forms, and refusing host
names stops DNS rebinding.

## Limits
Refusing the 65th connection would let 64 idle ones fail every health check, and get a sound node restarted. So the newest ends the oldest.
One request to a connection makes one deadline cover the handshake, the head, the work and a client that does not read.

## The picture
Thickness is linear in bytes, on one scale for the query. A logarithmic scale would show small exchanges better, and hide the only thing
that the reader is looking for. Seen in the first screenshots and changed: labels lay on top of thick edges; "about 9 rows" read as a
measurement when it was the estimate that had turned out wrong; and a plan with four scans ran off the page, so wide plans now shrink.
