# A sample of long strings

**How it showed.** Hostile seed 9164438 took a node of 64 MiB to 65. Four clients read a table of 732 long text columns, and stalled.

**Cause.** A table's sample had up to 32,000 strings of 96 bytes. Decoding it makes several copies in one step, for each report of a load, and for each statement that finds it in no cache: it was too large to be kept in one.

**Fix.** A sample's strings take at most 768 KiB together. A row that needs more than its part is cut further. The same work peaked at 53 to 62 MiB in six runs before, and at 52 to 56 after, where the ceiling is 56. The second build also had entries 598 to 601.

**Test.** `statistics::collector::tests::the_sample_of_many_long_strings_is_small`. The attack is among those of `fuzz hostile --known`.

**Cost.** Estimates are coarser for tables with more than eight long text columns. Samples that were written before are read as they are, until the next `ANALYZE`.
