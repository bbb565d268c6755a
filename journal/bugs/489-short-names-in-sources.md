# Short names in SOURCES took more memory than was reserved

**How it showed.** A `CREATE VIEW` that listed 528,000 columns called `a` made its node grow by 42 MB. About 26 MB were reserved. The node stayed within its 128 MiB.

**Cause.** A name was charged by its length, but is two strings however short it is.

**Fix.** Each token of a source is charged 32 bytes as well.

**Test.** `short_names_in_the_sources_of_a_view_count_for_what_they_take` in `crates/sql/src/parse/split.rs`.

**Cost.** 96 bytes more for each column of a view's sources, so the largest view that a node accepts is somewhat smaller.
