# A flipped bit in a spill file

**How it showed.** One bit changed on the disk under a cursor, and the client got a wrong value with no error.

**Cause.** Spill files had no checksums. Answers, cursors, held results, outboxes, joins, sorts and a COPY's kept rows all rest there.

**Fix.** Each piece's extent has a CRC-32, which is kept in memory, or in the next record of its chain. Every read checks it. A mismatch is 58030, for which a stage blames its node. A piece of a client's backlog that cannot be read stays first in line, so that nothing after it is sent.

**Test.** `damage::an_answer_that_is_damaged_in_its_spill_file_ends_in_an_error`, and `spill_file::tests` in `memory`.

**Cost.** One pass over each piece when it is written and when it is read, and one more when a partition is written. The time was not measured.
