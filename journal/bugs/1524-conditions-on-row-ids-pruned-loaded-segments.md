# Conditions on row ids pruned loaded segments

**Seen.** The fuzzer of derived tables found copies that kept deleted rows. A refresh could have stored that.

**Cause.** A copy is joined with its base table's deleted rows by their ids. When the copy was the smaller side, its ids went to the other scan as lists and ranges.
Storage required, in a comment only, that no filter reads ids. A loaded segment stores none, so their bounds were those of a column of NULLs, and every row group was ruled out.

**Fix.** A statement's scan runs conditions on ids on each row, and uses neither bounds nor indexes for them.

**Why the tests missed it.** Their differences were always smaller than the copy.
