# Tests keep their clusters in memory, and wait for room

**The problem.** Four of eight whole runs of CI that decided a release failed, and none of those failures could be repeated. About 830 tests start
real nodes on the real clock, and all of them synced to one disk, beside two other stages. A sync of four seconds earns a node a verdict.
That is right for the product, but it gives a test a retry that it did not cause ([2620](bugs/2620-a-test-waited-for-progress-that-never-showed.md)).

| Option | |
|---|---|
| Longer timers under test | The tests would no longer run the product that ships. |
| Skip syncs under test | The same, and tests that preload failing syncs need the calls. |
| Run a failed test again | It hides real races too. |
| **Keep the files in `/dev/shm`** | Chosen. Nodes make every call that they made before. |

Few tests need a real disk. Those of full, slow, hung and failing disks preload a library, and never relied on one. The check of the promises
already had an ext4 in memory for each node. Three tests stay on the disk, one at a time: a stop and start, the scrub (which drops the kernel's cache),
and directories that are replaced under a node (which compares inodes).

The check's *record* was on the shared disk, though. Its clients write it under one lock, so a stalled write held all of them, and some
verdicts ask that a read and a write succeed within a window. It is now in memory too, with the nodes' logs.

**Admission.** Cargo runs one test for each core, whether it starts one node or 32. A test now waits until its first cluster fits into six threads
for each core and half of the memory, or until it is alone. Six makes the usual cluster cost one core, so only large ones slow the suite.
Later clusters of a test never wait, since two tests could wait for each other. At first a test that waited for the disk held up the whole queue.

**A wrong guess.** We gave the simulation a folder on disk for machines without `/dev/shm`, and took that back. It knows files by their inodes,
which only a file system in memory never uses twice.

**What a failure says.** CI's output ended with the last 60 lines around all panics, which were often a node's log. It now ends with each failed test's
own panic, and with the host's pauses, syncs, steal time and pressure while that test's cluster ran.

**Tests of attempts.** Four tests that count attempts or wait for a verdict moved into the simulation (`attempts.rs`), where they pass on 40 seeds each.
Those that need a preloaded library, a limit on open files or a thread that computes for ever stay on real processes, since the simulation has none of those.

**Result.** Before those four moved, all 661 tests on real processes passed on four cores, with twice as many test threads and beside compilers, in 1,194 seconds.
The first whole run of CI, at a load of up to 235 on 32 cores, had two chance failures: [2621](bugs/2621-a-stage-was-passed-on-before-its-nodes-were-known.md) and [2623](bugs/2623-a-test-saw-heavy-threads-in-their-equal-turn.md).
