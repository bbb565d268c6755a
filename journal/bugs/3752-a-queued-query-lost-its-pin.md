# A queued query lost its pin

**Found by** a review of the design, and then shown on real processes.

**Symptom.** A query that had waited in the queue, while its table was compacted and got a derived table, failed two minutes later with 72000.

**Cause.** It moved to the latest snapshot, and stored the pin for that among the offered derived tables. Those were reset two lines later, and again when they were given up.

**Fix.** The pin is a field of the run itself.

**Test.** `a_query_that_has_caught_up_in_the_queue_keeps_its_files` in the simulation.

**Cost.** None.
