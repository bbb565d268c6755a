# A long query never heard of new replicas

**Found by** an independent test of the core.

**Symptom.** A long query failed with 58000 after three nodes had been replaced in turn, although every shard had three ready replicas.

**Cause.** It looked for later replicas only in the catalog as it was when the query began.

**Fix.** It takes the latest catalog after each failure, unless it is waiting for a shard. A replica that is made then has had nobody to copy from.

**Test.** `a_long_query_outlives_the_replacement_of_each_replica_in_turn` in the simulation.

**Cost.** None.
