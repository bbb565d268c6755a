# Nodes prove themselves, and what that costs

**Problem.** Whoever reached a node's port could join, vote or read any shard. Entry 010 had spared every round trip and every buffer of a
connection, because 400 nodes have up to 800 each in 128 MiB.

| option | built | |
|---|---|---|
| a signed hello with the time in it | no | no round trip, but it can be replayed for a while, and a wrong clock would cut a node off |
| **a challenge each way, with HMAC of a shared secret** | yes, the default | one round trip for each connection, and nothing after that |
| a tag on every write as well | no | most of TLS's bytes, with a protocol of our own and no secrecy |
| **the challenge, and then TLS 1.3** | yes, `--encrypt` | the key pair follows from the secret, so there are no certificates to renew |

The tags cover the address that was dialed. Without it, whoever got a dead node's address could pass a caller's proof on to a living node
and then speak in its name. The price is that no NAT may stand between nodes. The challenge comes before TLS even when both are used, so
a stranger costs one HMAC and never a signature.

## One connection
`what_a_connection_costs` in the transport's tests: 800 connections on loopback, both ends together, with TCP's own packets. Each range is two runs,
on a machine so busy that CPU times are good only to a factor of three or four.

| | no secret | proof | proof and TLS |
|---|---|---|---|
| the first call: bytes | 392 to 409 | 530 to 545 | 1,790 to 1,866 |
| its packets | 6.5 to 6.9 | 7.9 to 8.2 | 16 to 17 |
| its CPU, ms | 0.08 to 0.23 | 0.28 to 0.45 | 2.0 to 2.5 |
| a later small call: bytes | 172 to 175 | 173 to 176 | 219 to 238 |
| sending 1 MB: bytes beyond it | 2,600 | 2,600 to 2,800 | 4,500 to 4,700 |
| memory after the first call, with a channel and its task, KB | 6.1 | 6.1 | 21.7 |
| and after each has carried 1 MB, KB | 10.5 | 10.3 | 36 to 39 |

So TLS costs one end 8 to 14 KB more, or 6 to 11 MB for 800 connections, out of the half of the budget that is not reserved. Encrypted bytes
wait where plain ones did, under the same limit on unsent data.

## Larkspur's 22 queries, 2.76 GB, nodes of 128 MiB
The same data and binary, restarted in each mode. The first pass after a restart opens the connections. All answers were right.

| | no secret | proof | proof and TLS |
|---|---|---|---|
| 16 nodes (median of 3), first pass, MB | 27.47 | 27.50 | 27.84 |
| second pass, MB | 27.52 | 27.35 | 27.64 |
| second pass, CPU of all nodes, s | 9.4 | 9.0 | 9.0 |
| of that, their network threads | 0.83 | 0.66 | 0.86 |
| 100 nodes (one run), first pass, MB | 71.73 | 73.60 | 109.08 |
| first pass, CPU of the network threads, s | 5.7 | 6.4 | 24.6 |
| second pass, MB | 70.88 | 70.95 | 72.47 |
| second pass, CPU of all nodes, s | 22.9 | 21.8 | 21.4 |

Once connections are open, the proof costs nothing and TLS about 2% of the bytes. Opening them at 100 nodes cost 2.6% of one pass with the
proof, and 52% with TLS. That is why TLS is not the default. The 52% is about three times what the table above predicts. Our guess is that the network
threads, busy with handshakes, were slow to answer and drew probes, each a handshake of its own. We did not count them.

**Waits are not measured.** The machine's load average was between 70 and 420, and the sum of the waits on 16 nodes with no secret alone ranged from 1.0 to
11.1 s. The best passes were 1.00 s without a secret and 0.93 s with the proof. Nothing was run at 400 nodes, or on slow links, where a probe
(entry 170) now needs one more round trip, and two with TLS.
