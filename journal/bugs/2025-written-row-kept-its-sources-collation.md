# A written row kept the collation of its source

**Found by** a test of the fix of 2021, before it was released.

**How it showed.** A row that broke `CHECK (name = lower(name))` was stored if it came from a column in C.

**Cause.** The checked and returned row was made of the source's own columns.

**Fix.** A column whose collation differs from the table's is copied. A recursion has the collations of its first term.

**Test.** `letters.slt`.
