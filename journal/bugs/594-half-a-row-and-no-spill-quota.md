# Half a row, and no spill quota

**How it showed.** With its spill quota used up, a node dropped clients that had stalled in a long row, with no error.

**Cause.** The rest of the row had nowhere to wait, and no error can follow half a row.

**Fix.** The rest of a row may pass the quota. The quota is checked between rows, where an error can be sent.

**Test.** `hostile::hoarding::readers_that_stall_in_long_rows_keep_their_connections_when_the_spill_quota_is_used_up`.

**Cost.** Spill files can pass `--spill` by one row for each stalled client.
