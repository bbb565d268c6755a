# A sound catalog was said to be out of reach

**Found by** a test on 400 nodes.

**Symptom.** While some shards had no replica, five statements got `the catalog cannot be reached`, although all voters were on their side of the cut.

**Cause.** On one machine it showed when futile attempts overloaded the voters ([4210](../4210-when-a-large-cut-heals.md)). Reading found a second way: a statement that had spent its 20 seconds on the shard
gave its next call to the catalog no time at all. The logs of the large run were not kept, so which of the two it met is not known.

**Fix.** Those attempts are no longer made. A read of the catalog gets two seconds whatever the deadline says, unless the catalog has already kept this node waiting that long. Proposals do not.

**Test.** `a_statement_that_has_spent_its_time_elsewhere_does_not_blame_the_catalog` in `catalog-copy`. The `large_cuts` of the simulation allow no error but the shard's.

**Cost.** If the catalog is lost just as a statement's time runs out, its error comes up to two seconds later.
