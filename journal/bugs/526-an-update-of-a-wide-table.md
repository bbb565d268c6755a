# An update of a wide table passed the budget

**How it showed.** An ANALYZE or UPDATE of a table with 500 text columns took its node to between 140 and 150 of 128 MiB.

**Cause.** The scan of one row group took most of the budget. The writer and the collector of statistics then went through all columns without a check.

**Fix.** Row groups are bounded ([523](523-a-sparse-wide-table.md)). The writer and the collector check between columns. A load copies out one range of hashes at a time, and looks at its memory in between if the table is wide. The arrays that wait to become pages are bounded over all columns.

**Test.** `shapes::a_wide_table_is_analyzed_updated_compacted_and_split_on_the_smallest_nodes`. Before, its UPDATE got 53200. The four runs with 500 columns now peak at 63 to 71 MiB.

**Cost.** A check for each column of each batch. On 64 MiB, an UPDATE of 1,600 text columns was still refused with 53200, within the budget; on 128 MiB it succeeded.
