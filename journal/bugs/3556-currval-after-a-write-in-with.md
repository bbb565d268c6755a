# currval after a write in WITH was the previous id

**Found by** an independent test of answers, and an independent test of sessions.

**How it showed.** A child row was saved under the previous parent.

**Cause.** `currval` is a constant from binding, and the check against draws saw only one part.

**Fix.** The check covers all parts, so the statement is refused as it is without `WITH`. In PostgreSQL the value moves with each row that the reader pulls, which parts that run in turn cannot give.

**Test.** `returned_in_with.slt`.

**Cost.** Use `RETURNING`.
