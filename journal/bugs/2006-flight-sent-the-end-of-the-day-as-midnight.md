# Flight sent 24:00 as midnight, and saved a write whose rows it could not send

**Found by** an independent test of clients, and a reading of the fix.

**How it showed.** 24:00 arrived as 00:00. An `INSERT .. RETURNING` with a quotient beyond its decimal failed, and was saved.

**Cause.** Arrow's times end before 24:00. Rows were converted only when they were fetched, which is after the commit.

**Fix.** 24:00 is 22008. A call that writes converts its times and decimals once before it commits, and spools them.

**Test.** `test_a_value_that_arrow_cannot_hold_fails_its_statement_and_saves_nothing`.
