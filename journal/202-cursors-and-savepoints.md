# Cursors and savepoints cost almost nothing here

Both were reasoned, not measured against another design.

**Cursors.** An answer is complete and spooled before its first row is sent, so a cursor is a place in a spool. It holds no snapshot's
files and no slot, and `WITH HOLD` only means not dropping it. The price: `DECLARE` waits for the whole query, even if one row is fetched.

A `FETCH` moves its rows into a spool of their own before any is sent. Handing out a lazy stream would have been shorter, but a client
may fetch that `FETCH` in parts and close it early, and the cursor's position would then depend on buffering. A cursor whose `FETCH` is
cancelled halfway is dropped, because going on could only skip rows.

**Savepoints.** A transaction is a list of changes and of segments that count for nothing until the commit names them. A savepoint
remembers the lists, and going back restores them. The segments left out are collected like those of a failed attempt. Rows' ids are not
given out again, so no deletion vector can come to mean another row.
