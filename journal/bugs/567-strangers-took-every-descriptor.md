# Strangers took every file descriptor

**How it showed.** With 2 GiB and a limit of 4,096 open files, silent connections made an open session's INSERT fail with "Too many open files".

**Cause.** Lobbies and sessions were sized by memory alone.

**Fix.** Each has a share of `RLIMIT_NOFILE` too: a little under half for the three lobbies with their lines, a quarter for SQL sessions, and a sixteenth for Flight connections. The rest is for files and
other nodes. Cursors are in [entry 573](573-cursors-took-every-descriptor.md). At first all lobbies had equal shares, and 2,000 nodes that dialed at once overflowed theirs, so the nodes' port has the largest.

**Test.** `strangers_leave_descriptors_for_sessions_and_files` in `tests/hostile/strangers.rs`.

**Cost.** A node whose hard limit is low takes fewer clients: 256 SQL sessions at 1,024.
