# Workers decode an exchange side by side

**Problem.** An exchange was one stream of batches, which the workers shared under a mutex. So one thread at a time decoded frames, however many the node had. Encoding was already parallel: each full buffer by the worker that filled it, and the last by all.

**Choice.** The mutex now covers only taking frames out of the inbox. A worker takes half a batch's rows or 64 KiB, lets go, and decodes them by itself (`exchange/src/batcher.rs`).
Each worker may now hold a decoded frame of a megabyte, so that is reserved.

The reader used to wait 3 ms for more small frames, with a timer and a wake-up for each. Now it sleeps until enough rows have come, or the last. No timer is needed: senders hold rows back in the same way, and never wait for a reader without spilling.

Its gain was not timed by itself. A test shows that a worker which pauses in the middle of a frame holds up no other.

**Still on one thread:** the root's merge of a wide broadcast, an exchange whose receivers read their own replicas, and reading and checksumming all sockets.
