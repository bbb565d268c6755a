# Advice to leave out a sound table

**How it showed.** A restore whose node was killed, or paused for longer than a lease, or which lost a race with another restore, named the table that it had
reached and said "to go on without it, say --without". Whoever did so would restore less than the backup could give.

**Cause.** The advice of [502](502-a-row-too-long-to-restore.md) is added to every error that arises while a table is made or filled.

**Fix.** It now says to leave the object out only if the restore fails there every time. Errors are not sorted by their codes, since 42P01 and 53200 can each be
the object's fault or a passing one.

**Test.** `restores::what_an_older_backup_cannot_give_back_is_named_and_can_be_left_out` checks the words.

**Cost.** None.
