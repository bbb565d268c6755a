# A row too long to restore

**How it showed.** An `UPDATE` made a row of two values of 1.5 MB on nodes of 128 MiB. Later backups succeeded and passed the check, and no table of them could be restored.

**Cause.** Only the values that one step computed were weighed, and never the row that was stored. COPY weighed the whole row, with its framing.

**Fix.** Every row that is written is refused (54000) if its `text` and `bytea` exceed the limit on a value. Other types do not count, so that `ADD COLUMN`
cannot take a stored row over the limit. Binary COPY allows 40 bytes more for each column, and so takes every row that can be stored.

For older backups, a restore names the table or view that it cannot take, and `--without` leaves it out. `restore --check` now binds every statement and
converts and counts every row with the restore's own code. It takes the limit from the cluster, if one is named.

**Tests.** `restores::a_row_is_refused_when_it_is_written_or_else_is_restored`, `restores::what_an_older_backup_cannot_give_back_..`. `restores::random_tables_..`
takes random schemas with values at their limits through a backup; it found nothing.

**Cost.** Such rows are refused. A check reads each file twice, and decodes it. Without a node it can only parse a view that reads the schema `shardline`.
