# An open UNDROP reported lost data

**Found by** restoring a test. A review of the project's history noticed that an `UNDROP` of a state that had been given up was replaced by a plain read, in an unrelated commit.

**How it showed.** `UNDROP TABLE large; SELECT max(md5) FROM large`, in a transaction whose snapshot still had the state, failed with XX001, "table 6 has lost data". The manual promises 55000.

**Cause.** An uncommitted clone reads its source's segments under its own id, and the scan asked only whether that id was a past state's.

**Fix.** For a table that does not list the file itself, it asks the tables that do.

**Test.** `past_states::history_gives_way_on_a_filling_disk_even_under_an_open_transaction` has both the read and the `UNDROP` again.
The same review found three tests that ran only without history, which now run both ways, and six of twelve seeds missing from `every_kept_state_reads_exactly_whatever_happens`, which are back.

**Cost.** None.
