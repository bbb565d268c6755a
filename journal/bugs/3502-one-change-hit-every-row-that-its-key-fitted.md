# One change hit every row that its key fitted

**Found by** an independent test of connectors.

**How it showed.** A delete of one user removed the 100 of that tenant, if the source's key had a generated column. A delete removed two rows if our type merged the keys: '007' and '7' in a `bigint`, a domain over a finer time, or a type that was altered here while the subscription ran.

**Cause.** The write trusted that the identity is unique here. The guard of bug 3008 went by a list of types, and ran once for each connection.

**Fix.** Unless a key of our table lies within the identity, the write numbers the rows that each change has found, and fails with 21000 at the second. The guard of types now runs for each write, on its snapshot. A first copy into a type that rounds is still taken, as PostgreSQL takes it: no change can hit two rows afterwards.

**Test.** `subscriptions::identities::a_change_that_fits_two_rows_or_names_none_stops_it` and `a_key_that_is_made_coarser_here_stops_it`.

**Cost.** A window over the round's changes, for a table without such a key.
