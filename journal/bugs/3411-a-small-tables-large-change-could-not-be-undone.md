# A small table's large change could not be undone

**Who found it.** An independent test of history.

**How it showed.** After ten edits, a bare `DELETE` of 500 rows kept no state.

**Cause.** Changes of under 1,000 rows shared one allowance of eight states, so the newest was the one left out.

**Fix.** Beyond the allowance, the state is kept as the table's spare, which replaces the spare before ([3402](../3402-history-goes-last.md)).

**Test.** `the_newest_large_change_of_a_small_table_can_be_undone_after_any_number_of_edits`.

**Cost.** Such a commit makes two more catalog versions, and takes twice the CPU. A stream of changes of under 16 rows does so once a second.
