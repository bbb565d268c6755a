# Calls and returned rows had the wrong collation

**Found by** an independent test of answers, and an independent test of sessions.

**How it showed.** `upper` of a column in C that a write in `WITH` returned changed `é`. Comparing a returned enum with a label gave 42704. A `COLLATE` in a body reached its caller.

**Cause.** Each part of a `WITH` has its own binder, which was told only the types. A call had no collation of its own.

**Fix.** The binder of a write hands on scales and collations, and the next notes the enums. A call has the collation of its arguments.

**Test.** `returned_in_with.slt`, `function_calls.slt`, `equalities`.

**Cost.** None.
