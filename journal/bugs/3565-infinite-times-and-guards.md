# Two rewrites forgot infinite times

**Found by** an independent test of answers.

**How it showed.** A repeated `extract` failed despite `isfinite`. A join on `a::time = b::time OR both are NULL` matched an infinite time with NULL.

**Cause.** Common parts asked `can_fail`, where `AND` asks whether a guard is needed. A cast was taken to be NULL only if its argument is.

**Fix.** Both ask the same question. Only casts that widen or print are looked through.

**Test.** `infinite_times.slt`.

**Cost.** None.
