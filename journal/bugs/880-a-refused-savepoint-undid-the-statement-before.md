# A refused savepoint undid the statement before it

Found by: an independent tester of the clients.

**How it showed.** With `autosave=always` and no fault, pgJDBC had 256 inserts acknowledged and its commit succeeded, but only 255 rows were saved.

**Cause.** The driver sends `SAVEPOINT` of one name ahead of every statement, never releases it, and goes back to it after any error. The 257th was refused,
so `ROLLBACK TO` reached the 256th, and undid the statement that followed that one. A refusal for memory did the same.

**Fix.** A new savepoint makes room by forgetting the oldest one that a later one of the same name hides. It is refused only when none is hidden, so no older one of its name is left
to be mistaken for it. The oldest of a name always goes first, so a forgotten one gives 3B001, and never another's state.
Each savepoint lists the segments written before it, and 256 of them could keep the node's quota full. So hidden ones are also forgotten when more than 16 take over 1 MiB.

Not done: to let `ROLLBACK TO` a refused savepoint succeed and undo nothing. A client that has seen the refusal means the older one, and would keep rows that it wanted undone.

**Tests.** `a_savepoint_of_one_name_before_every_statement_never_runs_out` and `a_savepoint_that_was_forgotten_for_room_is_never_mistaken_for_another` in
[transactions.rs](../../tests/transactions.rs). Both failed before. The tester's program now saves 260 rows of 260.
`whatever_sessions_keep_is_refused_in_time_and_comes_back` filled the quota with savepoints of one name, which no longer fills it. It now gives each its own name, and checks all that it did.

**Cost.** A program that nests many savepoints under one name may get 3B001 when it returns to an outer one. A savepoint looks at the names of all the others. No format changed.
