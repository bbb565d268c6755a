# VOLATILE functions missed their statement's rows, or ran once

**Found by** an independent test of answers, and known before.

**How it showed.** `INSERT .. SELECT next_number()` gave all rows one number. In `FROM`, a volatile body that ignored its argument gave all rows one value.

**Cause.** A body reads the snapshot, and a call whose plan read no outer column was not lateral.

**Fix.** [The first is refused where it would differ](../3550-a-call-is-one-thing.md). The second now reads its arguments in a condition that is always true.

**Test.** `functions_and_tables.slt`, `function_calls.slt`.

**Cost.** Some statements need their function declared `STABLE`.
