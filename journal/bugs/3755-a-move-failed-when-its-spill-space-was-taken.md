# A move failed when its spill space was taken back

**Found by** an independent test of the limits.

**Symptom.** `WITH gone AS (DELETE .. RETURNING *) INSERT ..` failed with 53100 in 10 of 12 runs beside another user's sort.

**Cause.** The returned rows wait in a spill file. Only the part that reads them was tried again, and not the part that had made them.

**Fix.** The transaction goes back to the start of the statement, as for a savepoint, and all parts run again with a ticket to run alone. A single write in several steps still gets the error, since it would have to keep a copy of its plan and of its values.

**Test.** `a_move_starts_again_if_its_spill_space_is_taken_back` in tests/compound_writes.rs.

**Cost.** One more copy of the statement's plans. A repeated statement draws new values from its sequences.
