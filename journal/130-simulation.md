# A simulation that no node knows about

**Problem.** The faults that lose data need two or three things to happen within milliseconds. Tests on real processes meet
them by luck and cannot meet them again. We wanted a seed to replay a failure exactly, with the real Raft, catalog and files.

## Options (only the last was built)

| Option | Why not |
|---|---|
| turmoil, as the design said | It needs tokio's `test-util`, which cargo would turn on for the whole workspace. It leaves `HashMap`'s order, `rand`, blocking threads and files to us. |
| A trait each for the clock, chance, the disk and blocking work | It changes every crate and reaches no library. Each new direct call is a leak that only a flaky seed would show. |
| A model of the protocols | It is not the code. |
| **Replace five functions of the C library, in the test's executable** | Chosen. |

`clock_gettime` and `getrandom` make timers, `select!`, hash orders and election timeouts follow the seed. `fsync`, `fdatasync`
and `pwrite64` tell what a loss of power may take from real files, redb's included. Each node has a runtime that is run a step
at a time, so a pause is not running it, and a crash is forgetting it, with no destructor. Blocking work keeps its thread, which
waits for its turn. The product has two seams: a transport over pipes, and `server::assemble`.

So the simulation runs SQL on whole nodes. Moves, admission, UPDATE and compaction were written at the same time as it was, and
came under it with no code for them but a statement and a setting. The price: Linux with glibc only, a process for each seed, and CPU.
One seed of 259 virtual seconds and 170 statements took 3.6 s of it, at opt-level 1, and no function had over 4% of a profile.

Not simulated: the sockets themselves, slow links and full buffers, the PostgreSQL protocol, two threads in one node, a crash
in the middle of one piece of blocking work, and disks that fail or fill.

## Does it find anything?

Commit 60ae3c8 plants bugs behind `PLANT=name`. Each ran on seeds 0 to 11 of `random_faults`.

| Planted bug | Seeds that failed | As |
|---|---|---|
| A voter asks nobody when it starts (journal 022) | 1, and 4 of 4 of its own scenario | an acknowledged write is gone |
| A pin does not check that its leader still leads | 3 | a read lacks an acknowledged write |
| A pin does not wait for the feed | 10 | the same |
| Raft's log is not synced | 10 | nodes never come up again |
| The sweep ignores open intents | 1 | no sound copy of a segment |
| A commit does not end its intent | 1 | a write that was reported failed is there |
| Segments are not synced | 8 | no sound copy of a segment |
| A silent leader is not fenced (journal 132) | 2 of 2 of its own scenario | an acknowledged write is gone |

In that commit the bug about segments is on the wrong line, where no seed noticed it; the figure is from planting it again in
`Shards::name`. CI keeps one planted bug that needs no switch in the product: disks that ignore every sync.

## What it found

1. A silent node cost a client up to 10.6 s, and was paid for again and again (journal 131).
2. With all copies of a shard down, the error named some node and not the shard, since each round of retries forgot the last.
3. Three voters never came back if they restarted after one was wiped: seed 43 of the first 48 (journal 132).
4. Nor did they if the wiped one had joined anew but had no vote yet. It showed as a second failure under the sweep's planted bug.
5. One rolled-back voter of five could lose an acknowledged commit. Journal 022 had suspected it. Random faults never hit it, and
   a scenario written for it did at the first try (journal 132).

Beside those, 562 runs of `random_faults` passed, on 514 seeds and five successive versions of the code. A run has 24 steps, a
quarter of them repairs. That is few: the vote rule's absence shows in one seed of twelve, and bug 5 in none, so rarer bugs may
well remain. `SEEDS=from..to` runs more.

## What went wrong

The first run hung. Rust's condition variables hand the kernel an absolute deadline, and ours lay a day ahead of its clock.
