# Many sessions could not be counted

**Found by** an independent test of the limits.

**Symptom.** With 1,200 idle sessions on nodes of 128 MiB, counting or ending them through `pg_stat_activity` failed with 54000.

**Cause.** Each session was sent with the text of its statement, whether or not that was read.

**Fix.** The texts are left out unless the column `query` is read. A session still counts 1 KiB, so the limit is 2,000 to 16,000 sessions that pass the `WHERE`, by the node's memory. The manual now says so.

**Test.** `sessions_can_be_counted_and_ended_although_their_statements_are_too_many_to_list` in tests/sessions.rs.

**Cost.** A new question between nodes, asked from cluster version 10 on.
