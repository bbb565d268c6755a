# What fuzzing the listeners found

`tests/hostile` sends seeded garbage, mutated conversations, huge lengths, 25 shapes of nested SQL and thousands of idle connections to
real nodes of 128 MiB, before and after authentication. The kernel's figure for their memory is watched, and their logs must show no panic.

## Found by running it
- **Two-byte pings took a node to 5.4 GB in 6 s.** A peer sent pings and never read the answers. There was a limit on the queue, but the
  timer checked it, and the timer never ran: the socket's task gave way to others only after a finished write. So that one peer also stopped
  the node's whole network thread. The task now gives way in every round, and the limit is checked where frames arrive. We had foreseen
  the queue growing for half a second between ticks. We had not foreseen that there would be no next tick.
- **pgwire panicked 31 times in 1,200 mutated conversations.** Entry 080 caught those panics, but each wrote to the log. We now measure a
  message's fields before pgwire reads them.

## Missed by it
About 40 clients that stopped reading in the middle of 2 MB rows held 106 MiB of a node, which then admitted no statement. The same had been seen at the
Flight door. Such a client now loses its connection after 2 s, but only while the node is that short of memory.

## Found by reading, before it ran
- A message between nodes could have any length. All that have arrived in part now share a quarter of the budget.
- Both listeners stopped accepting when too many connections had yet to speak: about 576 silent ones closed the SQL port for 30 s, and
  2,048 the port for nodes for 10 s. Now the longest waiter of the busiest address makes room, once it has had half a second. Shorter
  timeouts would only have raised the number of connections needed, and a limit for each address would refuse 300 analysts behind one proxy.
- One user could take every session. A few more are now kept for users who have fewer than two.
- TLS would buffer 64 KiB of handshake for each stranger, and 10 KB of startup message could become thousands of parameters. A client may
  now send 16 KiB and 64 parameters before it has logged in.

## Not covered
Garbage from a proven member goes to every service but Raft, the catalog, joining and heartbeats. There, bytes that happen to parse are
a member's order, such as to change the voters, and are obeyed. The fuzzer has no feedback from coverage, and its garbage did not get as far as a
valid plan. Nested SQL and the attempts on files found nothing.
