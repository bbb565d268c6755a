# A handover opened a view

**Found by** a review of the fix for [2155](2155-drop-user-opened-a-view.md).

**How it showed.** After `REASSIGN OWNED BY leaver TO admin`, the readers of the leaver's view saw all rows of a table with policies. `OWNER TO` did the same, for the view or for the table.

**Cause.** A view reads as its owner, as in PostgreSQL, which has the same trap. Only `DROP USER` looked at that.

**Fix.** One check serves all three statements. For each view that is touched, it compares the policies that hold for its owner before and after, and refuses with 2BP01 if they may show more and the view has readers.

**Wrong guesses.** We meant to refuse also where the old owner could not read the table at all. But a script that hands over a table and then its view passes through just that state.

**Test.** `no_handover_shows_the_readers_of_a_view_more_rows` in [other_names.rs](../../tests/rights/other_names.rs).

**Cost.** PostgreSQL allows these statements. Here the view's grants must be revoked first, and made again.

An independent test of this fix found two ways past it: readers who had only a view above, and a first step to an owner without `SELECT`. Both are refused now.
