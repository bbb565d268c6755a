# A large message near the ceiling

`test_a_crowd_of_loaders_and_of_readers_that_stall` failed now and then: an ingest of 16 MB got 53200 on a node of 128 MiB. Run apart from the tests before it, it passed 57 times of 57.

**First guess.** A Flight message was admitted while the node held under 80% of its budget, and then took 12% at once, where the backstop cancels above 85%.
Such a message now also waits until its own bytes fit, for up to three seconds. The test failed again, after exactly that wait. So something held memory for good.

**The cause.** An earlier test sends damaged Arrow data to the same node. Arrow panics on some of it, which we catch. But under `RUST_BACKTRACE=1` the standard hook first prints a backtrace, and keeps the program's symbols.

| after the damaged data, three runs each | the idle node | the crowd |
|---|---|---|
| `RUST_BACKTRACE=1` | 45 MB | failed twice |
| `RUST_BACKTRACE=0` | 10 to 23 MB | passed |

A node now prints only a panic's place and message, unless the variable is `full`.
