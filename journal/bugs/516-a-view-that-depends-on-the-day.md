# A view that could be restored only on some days

**How it showed.** A view of `generate_series(.., now(), '1 hour')` can be made while the series has under 100,000 rows. Later, `backup` would fail on it, and a backup that was made in time could no longer be restored whole. So it was with `make_date` of this year's 29 February in `VALUES`. Found by reading, after seeing that `CREATE VIEW` computes such constants.

**Cause.** Restoring a view binds it, which computed its constants for the day of the restore.

**Fix.** A view that reads the clock, also through another view, keeps the time of its creation, as one with a quoted time already did. `WRITTEN AT` gives it to the restore, which binds the view as of then. Readers still get their own `now()`.

**Test.** `restores::a_view_that_could_not_be_made_today_is_restored`.

**Cost.** Such a view's statement is some 50 bytes longer.

**What stays.** A constant that fails for another user, and a view that has become too large to read, still cannot be bound again. The backup names them. [518](518-a-view-that-cannot-be-bound-again.md) mended that.
