# A starved leader on a busy machine

[729](729-a-starved-node-among-busy-peers.md) has a likely cause, its fix and a test, and what is still open.

**How it showed.** On five nodes, the catalog's leader was let run for 1 ms in every 300, while the machine's load was about 150 on 32 cores. A statement on another node waited 15 seconds.
None of 326 failed, and none waited after the first 20 seconds. With longer stops, in the same run, the waits were 5 to 9 seconds.

**Cause.** Not looked for. It may be that of the late errors on a starved node ([726](726-three-stalls-that-are-left.md)), whose probe can wake promptly for many seconds.

**Test.** None yet.
