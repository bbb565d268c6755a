# A compaction without end

**How it showed.** After one DELETE, an idle node compacted a table of 900 columns for ever, and kept up to twenty times the table on its disk.

**Cause.** The merge's reader took most of the pool. Its writer was then refused memory and ended a segment every 4 MiB, and those were small enough to be merged again.

**Fix.** A merge no longer ends segments for lack of memory: the writer's own limits bound what it holds. A segment's summary says whether its decoded rows come to an eighth of those limits, and such a segment is never merged for being small. Every segment that a merge ends early is large, so a merge of four or more small ones leaves at most one, and merging ends.

**Test.** `shapes::the_compaction_of_a_wide_table_comes_to_rest`.

**Cost.** The segment format changed: one more byte in each summary. A merge takes its memory even when it is refused, so statements beside it may spill sooner.
