# Filters that seem to drop nothing, and plans that flee from measurements

## Estimates that are too high

A dimension whose filter seems to keep every row is joined last. It is small or replicated, so nothing measures it, and no alarm rings for too few rows. By then the facts have been shuffled whole.
This was the cause in each plan that we read among those which moved over twice their bytes under high estimates.

| Option | |
|---|---|
| Sample every filtered scan first | Not built. Nearly every query would pay a stage, for what the table's sample mostly knows. |
| Stop a stage for too few rows | Not built. The join that shows it runs after the shuffle. |
| **Sample a scan whose filter asks for values or a range and seems to keep over 98%** | Chosen. Results that cross an exchange wait for it. A small table is counted whole. |

In TPC-DS with estimates 1,000 times too high, ten queries had moved over twice their bytes, and now two do. [1740](1740-where-plans-still-lose.md) has the rest.

`estimate_scale` makes exactly this kind of error, since it caps a share at 1. A filter that is believed to keep half and keeps a thousandth gains nothing.

## The copies of a top-N

The plain plan, the one with late columns and their trials are copies of the same joins. When a side was measured an eighth above its estimate, the next search took another copy, which still had the estimate.
One query computed the same two results twice in its first four stages.

Now a copy is left only for one that costs under 70%, and a trial that is going well is not compared at all, which saves two or three searches a stage.
Sharing held results among the copies would be the real cure, but they deliver different columns. The gain of this change alone was not measured.

A threshold also keeps all rows of a value or none. Taken for a random filter, it seemed to leave enough groups in TPC-DS 15, whose trial then failed. That query now takes two stages instead of six, and 0.62 MB instead of 0.78.

## Not searching again

If the last order of five or more units now costs less than a search does, it stands. No gain could be told from the noise.
