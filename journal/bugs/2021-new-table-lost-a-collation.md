# CREATE TABLE AS lost a collation

**Found by** a review of the differences that the documents listed.

**How it showed.** `upper` of a column that was made from `.. COLLATE "C"` changed letters beyond ASCII.

**Cause.** A table had no place for a collation.

**Fix.** `Properties::in_c` has it, from cluster version 4 on. A column may be declared with one, since a backup must say it.

**Test.** `letters.slt`.
