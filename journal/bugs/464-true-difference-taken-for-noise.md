# A true difference was taken for rounding noise

**How it showed.** `((x + 3e-15) / 3 - x / 3) / 1e6 > 0` was false.

**Cause.** Any sum of rounded results below 10^-14 could be multiplied or divided to zero. Exact values got the same treatment by way of a `CASE` or a `UNION`, a table
made from such a sum, and queries on the catalog.

**Fix.** Only two units in the last place count as zero, where they are first multiplied or divided. An average counts as zero within two units for each of up to
40,000 terms. Exact values are no longer typed as such sums.

**Test.** `tests/sql/precision.slt`.

**Cost.** Terms whose errors were multiplied before they cancel leave more than two units. Dividing those is now error 22003, where it was 0.
