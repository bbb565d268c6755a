# What users can still keep from others

These were mended later, in entries [687](687-two-users-took-all-threads-and-tickets.md), [688](688-queued-plans-kept-long-statements-out.md) and [689](689-the-longest-statement-waited-for-a-smaller-one.md). None gives a wrong answer or loses a write, and an admin can end each by canceling.

**Two users take all session threads.** One user gets `--threads`, and there is one more for all others. A thread cannot be taken back from a statement that computes, so any fixed number of spare ones gives way to as many users.
The same holds for tickets and for the passes of [682](682-queued-statements-locked-out-the-admin.md), by reading.

**Long statements wait on a node at 80%.** Only small ones get a pass, since the node has no memory for more. A fix must count queued plans for each user, or stop some of them.

**The longest statements wait for smaller ones.** A statement that needs over half of the memory for parsing stops none that is smaller ([578](578-long-statements-kept-the-memory-for-parsing.md)).
If it did, any reader could stop others' statements by sending a longer one.

No fix was tried at first.
