# The unasked rows of many queries

**How it showed.** By reading. [Entry 586](586-rows-sent-without-credit.md) gave each attempt 4 MiB for each receiver, so their sum grew with the number of statements. It also supposed that all exchanges have the same senders: with one each, every node could send the 4 MiB.

**Cause.** No count spanned attempts, or senders.

**Fix.** A receiver may be sent 8 MiB unasked. Each node that the transport knows has an equal part, which all of its attempts share, and gets an attempt's bytes back when that ends. The bound is the sum of the parts, so it needs no message.

| Option | |
|---|---|
| The receiver refuses what is too much | The sender would have to keep every frame until it was acknowledged, at two more packets for each pair. |
| The receiver spills it | The thread that reads sockets must never wait for a disk. |
| Give bytes back at the first grant | An ask passes the frames in front of it, so a grant does not show that they have been counted. |

**Test.** `exchange::tests::what_is_sent_unasked_is_bounded_for_its_receiver_over_all_attempts`. It sends about 16 MB in 100 attempts. It was not run without the fix.

**Cost.** Beside many running statements, or from a single sender in a cluster of more than 32 nodes, a small result can take one more round trip. That was not measured. No message changed.

**What is left.** A failed attempt can end on its sender a moment before it does on its receiver. A stream that is being read and holds nothing is still granted one ask whatever the pool has left, since that is what rules out deadlocks. That is reserved, and so makes others spill.
