# Computed numerics looked declared

**How it showed.** `sum(price)` was described as `numeric(38,2)`, in an answer and in a view's `pg_attribute`, where PostgreSQL says `numeric`. And `JOIN .. USING` could show the wrong side's
trailing zeros, if a key was a constant cast to `numeric(p, s)` or a `coalesce` of declared columns ([639](639-using-showed-the-right-key.md)).

**Cause.** A type says that all rows have one scale, but not whether the user declared it. The binder kept track of that only for `CREATE TABLE AS`, and `USING` guessed it from the plan.

**Fix.** It keeps track in every statement (`sql/src/bind/stored_types.rs`), and the guess is gone. Answers and views are described by it. Plans are the same: the coordinator converts the finished answer.

**Test.** `tests/known_answers.rs`, where both were expected failures.

**Cost.** Each such value of an answer is converted once more, which was not measured. A view that an earlier build made keeps its description until it is replaced.
