# A view that could not be bound again

**How it showed.** `backup` failed on a view with `LIMIT length(current_user) - 1`, and on one that had become too large to read when a view beneath it was replaced. A constant that fails only for the user who restores would have passed the backup, and failed the restore.

**Cause.** A restore binds each view to learn its columns and sources. Binding also computes constants, and writes out all views beneath.

**Fix.** If that fails in a staged transaction, or in the tool's check, the view is bound again in outline. No constant is computed, and a view that it reads counts as its stored columns. Names and types are checked as ever, so a view without its source still fails. Readers bind the text in full, and get what they got before.

A statement that carries the view's columns would have changed the format, made every view's statement longer, and not helped with the backups that exist.

**Test.** `restores::a_view_that_only_some_users_can_read_is_restored` and `restores::a_view_that_nobody_can_read_for_now_..`.

**Cost.** Such a view is bound twice. The catalog may describe one of its computed numerics with another precision, since that can depend on the constants.
