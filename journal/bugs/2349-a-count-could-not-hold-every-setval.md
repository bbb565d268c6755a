# A count could not hold every setval

**Found by** an independent test of the fix for [2107](2107-sequences-were-read-and-set-on-old-snapshots.md).

**How it showed.** A rollback undid a `setval` between two steps of a sequence. After `setval('s', 24, false)`, the sequence showed `(23, true)`.

**Cause.** The catalog kept only a number of steps. A value between two was made by a restart, which is part of its transaction.

**Fix.** A counter can also have an offset, and PostgreSQL's `is_called`. The restart is deleted. A command answers with one number, so a draw names the offset that it expects, and is repeated with the newest if that was wrong.
A counter that needs neither is stored and drawn from as before.

**Wrong guesses.** The count's unused bits could hold the offset without a new format. But with an increment of 1 none is unused, and no addition clears a flag.

**Tests.** `setval_is_shown_as_it_was_called_and_outlasts_a_rollback`, `setval_between_two_steps_reaches_open_transactions_on_other_nodes` and `a_sequence_stays_where_it_was_set`.

**Cost.** It needs cluster version 5. Until then, a `setval` between two steps is refused with 55000.
