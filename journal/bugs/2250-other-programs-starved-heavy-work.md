# Other programs starved heavy work

**Found by** a soak, in which reads took two minutes with no fault ([1840](../1840-scenes-for-what-the-check-leaves-out.md)), and then by CI's stage `promises` on a busy host: a wide join had no answer after 120 seconds.

**Cause.** Heavy work runs at a niceness of 10 ([146](../146-threads-that-give-way.md)). That has no floor. With ten ordinary threads waiting for each core, it gets a hundredth of one, for as long as they stay.

**Showing it.** The stage passes on its ten cores, with no join above 20 seconds. On five, as if the host took half of the time, joins took 78, 85, 93 and over 120 seconds. Short statements hardly changed.

| Option | Why not, or why |
|---|---|
| Give the stage more cores | It hides the bug, which users who share a machine have too. |
| Raise the other threads' priority | It starves the machine's other programs, and still starves heavy work beside other nodes. |
| A smaller niceness for good | It takes most of their precedence from short statements, also in bursts. |
| **Equal turns for two seconds, after four in which a thread mostly waited for a core** | Bursts keep their precedence, and heavy work gets at least a third of a fair share. |

Only root, or a process with `RLIMIT_NICE`, may lower a niceness again. The package's unit now has that limit. Any other process takes the third option, with a niceness of 3.

**Result.** In two runs on five cores, the slowest joins took 42 and 84 seconds. One of the two still failed, by a join's error after 33 seconds: it avoided replicas that had long been back ([1860](1860-replicas-that-restart-in-turn-were-taken-for-an-outage.md)).
A first version gave equal turns half of the time. Its two runs shared their cores with a compiler and were cut short, so they prove nothing. Short statements failed in them, and we took the gentler share.

**Cost.** A thread cannot tell whom it has waited for. Where hundreds of nodes share a machine, their heavy threads wait for each other, and short statements then have precedence for only two thirds of a long load.

**Test.** `a_starved_thread_gets_equal_turns_in_every_third_period` in `giving_way.rs`, and `taskset -c 0-4 .ci/run promises`.
