# A user and strangers together took every file descriptor

**How it showed.** With a limit of 256 open files, one user's sessions and cursors and silent connections on all four ports left the node unable to accept.

**Cause.** Each had a share, but the shares came to more than the whole. An unread answer counted as one descriptor and may keep three, and the console's 64 connections had no share.

**Fix.** Sessions, Flight connections and spill files are counted (`memory/src/descriptors.rs`). When they pass a quarter of the limit, the lobbies shrink, down to an eighth of their size, so that
both leave a quarter for segments and other nodes. Unread answers get a twelfth of the limit, and the console a 32nd.

**Tests.** `a_user_at_every_limit_and_strangers_on_every_port_leave_descriptors` in `tests/hostile/fairness.rs`, and `a_lobby_shrinks_at_once_..` in `transport/src/lobby.rs`.

**Cost.** A node takes a third as many cursors and unread answers: 342 at a limit of 4,096. A busy node has fewer places for logins. For the spill files of running statements, see [683](683-one-statement-took-every-descriptor.md).
