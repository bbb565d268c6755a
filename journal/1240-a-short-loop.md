# A short loop

**The problem.** A first build of all tests at b0da9c4 took 351 s and 86 core-minutes on 32 cores. Cargo's timings showed where: from second 155 on, little ran but a chain of
`datafusion` (84 s), `introspection` (70 s) and the binary (50 s). `session`, `server` and the simulation all waited for it.

**A wrong guess.** We took DataFusion for the whole cost of the loop. But the tests of `operators` and `planner` never needed it. Their cost was another: cargo picks a library's
features from the crates that it builds, so after a full build each `cargo test -p CRATE` built its own Arrow and Parquet.

| option | its own gain | chosen |
|---|---|---|
| DataFusion behind a default feature of the binary | No other crate's tests build it, and `--no-default-features` spares the binary | yes |
| A crate of its own for the engine | The same. But the routing of a statement asks the engine for its names, so it would have to be passed through the server's configuration, for code that is to be deleted | no, and not built |
| A `workspace-hack` crate, made by cargo-hakari | The first test build of `operators` after a full build: 67 s and 570 core-seconds before, 31 s and 123 after. Of `planner`: 81 s and 686, then 36 s and 159. The later figures include building `model` and `expression` again, which had changed | yes, as a dev-dependency, so that the released binary keeps its own features |
| Incremental compilation | A trivial edit and then the crate's tests: `operators` 19.3 s and 69 core-seconds before, 15.6 s and 44 after; `planner` 22.3 s and 52, then 16.2 s and 27. Edits of `web` and `executor`, and 21 tests on real processes: 45 s | advised, but not the default |
| Fewer features of postcard, openraft, axum and proptest | `heapless` leaves the lock file. The time was not measured | yes |

Each figure is one run, on a machine that was busy with work of a lower priority.

**Why incremental compilation is not the default.** Its cache takes 5 to 8 GB for each checkout, where the rest of a build takes 3. Nine checkouts filled a disk of 80 GB.

**What is left.** A change in `model` still costs about 50 core-minutes, with or without that cache. The first build of everything is no shorter, since the default binary needs DataFusion until `pg_catalog` is made of ordinary views.
