# Two commits left a view that could not be read

**How it showed.** One transaction made a view, while another dropped the view that it reads and made it again with other columns. Both committed. The restore of any later backup failed at that view.

**Cause.** A view knows another by name, and the commit checked only that some view had the name. Two replacements could also close a cycle.

**Fix.** A new view requires that all views which it reads, directly or not, are as in its snapshot. A drop fails if a view that the writer did not make still reads the name.

**Test.** `tests/transactions.rs`: `a_view_or_a_schema_is_neither_broken_nor_dropped_by_one_who_never_saw_it`, and `tests/pairs.rs`.

**Cost.** Making a view fails with 40001 if one below it is replaced meanwhile, even harmlessly.
