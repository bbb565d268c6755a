# A total without a label was data

**Found by.** It was a known issue, from an independent test of loads.

**How it showed.** A file that ends in `,30` below 10 and 20 gave the sum 60.

**Cause.** Only a label started the search for totals.

**Fix.** A last row of nothing but numbers is refused if it alone leaves the first column blank, and all of its numbers are the sums of the others. If the others add up to twice as much, they include subtotals, and `--totals skip` refuses it too.

**Test.** As for [2391](2391-a-full-title-was-the-header.md), and `test_subtotals_without_labels_are_refused`.

**Chance.** The ids 1, 2, 3 add up, so a total of 3 takes three rows.

**Failed attempt.** At first the row could also come first, have its blank anywhere, and add up in half of its numbers. An independent test showed that this refuses the root of `id,parent,budget`, and that `--totals skip` dropped an order without a coupon.

**Cost.** The file is read again only if such a row has a number that could be its block's sum.

**What is left.** Without a label, these are data: a total that comes first or has averages, and subtotals with no grand total.
