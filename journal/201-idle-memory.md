# Linking at a fixed address

**Problem.** DataFusion runs only in the clerk ([200](200-the-catalog-for-tools.md)), but it is in the one binary. The loader rewrites a
position-independent program's tables of pointers at every start, so each node owns a copy of them, whether it uses them or not.

One idle node of 128 MiB with two threads, three seconds after its start. Single runs, with our crates at opt-level 1. Other work
landed between the three builds.

| | binary, MB | rewritten pages, KiB | anonymous memory, KiB |
|---|---|---|---|
| before DataFusion | 57 | 2,240 | 5,400 |
| with it | 161 | 3,868 | 7,068 |
| **with it, linked with `-no-pie`** | 156 | not read | **3,400** |

At 400 nodes on one machine the last two differ by 1.4 GiB. A second binary for the clerk would have saved less than half of that, and
"one binary" would have been lost; it was not built.

**The price.** The program's own code is at a known address, which helps an attacker who has already found a way to corrupt memory. Stacks,
the heap and the C library still move. Our own code is nearly all safe Rust, but zstd and jemalloc are C. Whoever prefers the other side of
this trade deletes `crates/shardline/build.rs`.
