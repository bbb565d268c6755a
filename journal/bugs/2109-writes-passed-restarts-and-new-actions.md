# Writes passed restarts and new actions

**Found by** an independent test of definitions.

**How it showed.** An open `INSERT` committed after `TRUNCATE .. RESTART IDENTITY` if its column owned a named sequence, as those of a dump do, and its id was given out again. An open `DELETE` committed after a new `ON DELETE CASCADE`, and left the referencing rows.

**Cause.** A write's commit compared only its table's own sequences and constraints.

**Fix.** It also requires that no owned sequence was truncated, which `RESTART IDENTITY` does to them. One that deletes rows requires that no key with an action has come.

**Test.** `a_write_fails_after_a_restart_of_its_sequence_or_a_new_action_on_its_rows` in [dependencies.rs](../../tests/dependencies.rs).

**Wrong guesses.** At first the commit only counted the keys with actions. An independent test of the fix replaced one by another.
