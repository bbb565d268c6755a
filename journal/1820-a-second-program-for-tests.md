# A second program for tests

## The problem

The one binary held the fuzzer, and obeyed `SHARDLINE_GATES` and `SHARDLINE_TRACE_STEPS`. The first lets a file stall a node's writes, and the second can hang it.
Journal 102 had chosen that on purpose, so that tests force their races in the code that users get. That reason still holds, and a release should not carry the switches.

## The options

| Option | For | Against |
|---|---|---|
| A Cargo feature in `shards`, which tests turn on | Nothing is left of the gates | `cargo build` and `cargo test` would each compile the ten crates from `shards` up, and overwrite each other's binary. The tested code would not be the released code |
| A package of its own for the tests' program | `cargo install` does not even compile the fuzzer | `cargo install --git` then needs the package's name, and `cargo test --test cluster` leaves a stale `shardline` |
| An example target | It is never installed | `cargo test --test cluster` does not build examples, so it would test a stale program |
| **One library, and two thin programs in its package** | All crates are compiled once, and both programs link the same code | One more link. `cargo install` installs both unless it is told `--bin shardline` |

A gate is now a look at a `OnceLock` that only `shardline-test` fills. `tests/released.rs` searches both programs for the variables' names and for the fuzzer's source paths.
It requires them in one, so that the search is known to work, and forbids them in the other.

## What failed

We hoped to hide the second program from `cargo install` with `required-features = ["workspace-hack/default"]`, since only tests have that dependency. In a toy workspace, cargo then did not build it for
integration tests at all: there it looks only at the package's own features. An own feature would have compiled the largest crate twice.

## The package

`packaging/build-deb` calls `dpkg-deb` and `dpkg-shlibdeps`, which any Debian with a compiler has. Against Debian's habit, it neither starts nor restarts the service.
A new node has no secret yet, and an unattended upgrade on all machines at once would be a full stop. A purge keeps the data, which may be the last copy.
