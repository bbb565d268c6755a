# CI runs its stages side by side

**The problem.** `.ci/run` took 23 to 63 minutes on 32 cores, and 29 at b0da9c4. All stages but one ran in turn, and most of them wait more than they compute:
`cargo test` alone took 350 s, and left about a third of the cores' time idle.

**What may not change.** Every fault, limit, workload and seed. The check of the promises and the hostile fuzzer judge times, so nothing may compete with them for a core.

| layout, after the build | the longest group | the others |
|---|---|---|
| Four groups with cores of their own: `cargo test` on 14, the timed stages on 10, clients and oracles on 4, the large catalog on 4 (5ce2568) | `cargo test`, 864 s | 810, 621 and 494 s |
| **The timed stages on 10 cores. The other three groups share 22** | `cargo test`, 668 s | 647, 488 and 502 s |

Each is one run, on a machine whose cores were all busy with work of a lower priority. The build, clippy and the installation of packages overlap too. Clippy has a target folder of its own for that.

**A wrong guess.** That the tests on real processes would suffer little from fewer cores. Cargo runs as many tests at once as it has cores, and they mostly wait, so on 14 busy cores they took 470 s where 32 had taken 132.

**Not tried.** cargo-nextest would run the test binaries side by side. But it gives each test a process, and the simulation's tests share out the cores among their seeds within one ([872](bugs/872-seeds-that-waited-for-a-core.md)).

**Two traps of the shell.** bash ignores `set -e` inside a function whose status is tested, so a stage runs as a background job and its status comes from `wait`. And background jobs ignore SIGINT, which their children inherit, while some tests send it.

**What limits it now.** The first build, which is about six minutes ([1240](1240-a-short-loop.md)), and then the test of 10,000 tables.
