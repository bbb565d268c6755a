# A drop committed beside a new dependent

**Found by** a review of the known issues.

**How it showed.** A table was dropped while another transaction made a default draw from its serial column. Both committed, and inserts then failed. Keys and types had the same race, and a sequence could get two owners.

**Cause.** The commit looked only for new users of types and named sequences, since it had to read every table to find them.

**Fix.** It checks every changed definition against [the record of dependencies](../2100-one-record-of-dependencies.md), through an index.

**Test.** The tests `races_for_..` in [dependencies.rs](../../tests/dependencies.rs).

**Wrong guesses.** At first any primary key met a view's need. An independent test of the fix replaced the key by one on other columns.
