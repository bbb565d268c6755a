# A view could be one byte too long for its backup

**How it showed.** `CREATE VIEW v AS(SELECT ..)` with a query of exactly 256 KiB was accepted. Its saved statement got 54001.

**Cause.** A backup writes a blank after `AS`, which counted as part of the query.

**Fix.** Blanks before the query do not count.

**Test.** `restores::the_longest_query_of_a_view_is_restored_although_a_backup_puts_a_blank_before_it`.

**Cost.** None.

**What stays.** A constant that fails only outside the time zone of the view's maker, and reads neither the clock nor a quoted time, stops a backup as one that fails for another user does ([516](516-a-view-that-depends-on-the-day.md)).
