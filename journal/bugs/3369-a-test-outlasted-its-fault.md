# A test outlasted its fault

**Symptom.** `statements_in_the_queue_hear_of_a_shard_without_a_reachable_replica_as_soon` kills all holders of a shard, and demands an error from each of 100 statements. After the changes to admission, the last `COPY` of one seed succeeded.

**Cause.** The simulator counts a node as lost after 20 seconds. That shard, which presumably had no file, was made anew on three living nodes while the queue was still emptying. The `COPY` ran after that, and rightly succeeded: with the nodes back, the table had all of its rows and the earlier ones.

**Fix.** The test's cluster does not repair, so its fault lasts to the end. Its seeds, statements, limit and assertions are unchanged.
A second test keeps the repair, and demands exactly the confirmed rows once the nodes are back.
