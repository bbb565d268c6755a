# A total without a label was data

**Found by.** It was a known issue, from an independent test of loads.

**How it showed.** A file that ends in `,30` below 10 and 20 gave the sum 60.

**Cause.** Only a label started the search for totals.

**Fix.** A first or last row of nothing but numbers is refused if it leaves a column blank that all others fill, and half of its numbers are the sums of the others. If the others add up to twice as much, they include subtotals, and `--totals skip` refuses it too.

**Test.** As for [2391](2391-a-full-title-was-the-header.md), and `test_subtotals_without_labels_are_refused`.

**Chance.** The ids 1, 2, 3 add up. So two rows are enough only if the first column is blank and the total is not 3.

**Cost.** The file is read again only if such a row has a number that could be its block's sum.

**What is left.** Subtotals without labels and without a grand total are data.
