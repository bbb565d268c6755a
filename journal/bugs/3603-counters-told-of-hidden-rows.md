# Counters told of hidden rows

**Found by** an independent test of rights. The advice was a lead from reading.

**How it showed.** A condition that fails only for a hidden row starts the statement again, and `/metrics`, which needs no password, counted that.

**Cause.** A concealed statement's attempts and bytes were added to the node's tally, and to its user's fingerprints, from which advice is drawn.

**Fix.** They are left out of the tally, and its fingerprint is only the admins'.

**Test.** `rights::hidden_rows::no_counter_that_the_reader_can_see_tells_of_a_hidden_row`.

**Cost.** Three counters miss the work of such readers. Admins still have it in `shardline.history`.
