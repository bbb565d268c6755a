# A write in WITH blamed a node for a lack of room

**Found by** a review of the design, and then shown on real processes.

**Symptom.** `WITH made AS (INSERT .. RETURNING *) INSERT .. JOIN ..` failed with 58000 while all nodes were up. It succeeded without kept work.

**Cause.** There had been no room to keep its input. It kept work all the same, ran out of room, and started again without asking whether it could.

**Fix.** A statement whose input cannot be read again keeps no work, since no later attempt could use it. And the end of the retry loop, which all arms reach, gives the error that lost the input.

**Test.** `a_write_whose_input_has_found_no_room_keeps_no_work_and_succeeds` in tests/compound_writes.rs.

**Cost.** None.
