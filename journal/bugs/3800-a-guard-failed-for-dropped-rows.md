# A computed guard failed for rows that the outer query drops

**Found by** an independent test of the fixes to SQL.

**How it showed.** With `CASE WHEN val::int > 0 THEN f(id) END` in a view, `WHERE kind = 'n'` gave 22P02. The last release answered.

**Cause.** [The fix for guards](3552-case-did-not-guard-an-argument.md) computed conditions and arguments below the subquery's join, and for its domain, which an outer filter does not reach.

**Fix.** They are still computed there, but give NULL for a row on which they fail, by `OnError::Keep`. The expression keeps the original, and raises the error for a row that gets to it. The planner moves that expression above a join of the outer query.

`Keep` had to become exact for this. It took a function's own NULLs for failures if another row of the batch failed, which is harmless in a filter and would have been a wrong answer here.

We rejected writing arguments into the body again, which would bring back the wrong grouping. We first thought that the last release guaranteed the case with a join. Its plans show that it computed the column below the join too, and passed only if that was colocated. The case stays open for two such calls in one view, whose rows are held.

**Test.** `function_calls.slt`, and for what is left `more_rare_statements_give_postgresql_s_answers`.

**Cost.** A guard that can fail is computed three times for each row, and so is such an argument. This was not measured.
