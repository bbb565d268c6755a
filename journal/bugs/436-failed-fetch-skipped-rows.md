# A FETCH that failed skipped its rows

**How it showed.** A `FETCH` was refused with 53200. The client tried again, read to the end, and never saw those rows.

**Cause.** The cursor moves before its rows are counted and sent, and one `WITH HOLD`, or older than a savepoint, outlives an error.

**Fix.** A cursor counts the fetches that have not been read to their end. If one of them has been dropped when an error is reported, or when a Flight call begins, the cursor is closed. That covers a cancel or a timeout during the sending too.

**Test.** `tests/transactions.rs`: `a_cursor_whose_rows_did_not_reach_the_client_does_not_go_on_without_them`.

**Cost.** Such a cursor must be declared again.
