# One way to spawn

**How it showed.** Six COPYs took a node to three times its budget because their parsers were spawned under no watch ([580](580-empty-fields-of-a-copy.md)). Nothing kept the next task from being spawned in the same way.

**Cause.** A task worked for its statement only if its author remembered `memory::inherit`.

**Fix.** A node starts tasks and threads only through `memory/src/spawn.rs`, and each call names an owner: a `Watch`, the `Caller` or `TheNode`. `clippy.toml` forbids tokio's and the standard library's ways, and `JoinSet`, which spawns whatever is collected into it.
Going through all calls showed three pieces of a statement's work that ran uncharged, and now do not: the root of a broadcast, which decodes and sorts up to 12 MiB; the copying of a load's segments; and the casts of a Flight ingest.

**Test.** `memory::spawn::tests::work_is_charged_to_its_owner_and_stops_with_it`, and the lint, which CI runs. The three have no test of their charging.

**Cost.** None that we know of. The loader, the fuzzer, the workloads, the simulation and tests are exempt.

**What is left.** The lint makes an author choose, and cannot tell whether `TheNode` was right. Sessions, the stages' trees and other nodes' calls are the node's own, and take a watch for their large parts. [Entry 602](602-a-sample-of-long-strings.md) was in such work.
