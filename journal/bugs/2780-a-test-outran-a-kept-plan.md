# A test outran a kept plan

**How it showed.** `a_queued_query_reads_what_was_built_meanwhile_only_if_its_tables_have_not_changed` failed in CI, and in 7 of 10 runs on one core. It passed 4 of 4 on all cores of a crowded machine.

**Cause.** A statement that gets its ticket within 20 ms keeps its plan, and so does not look for new derived tables. The test made two tables while the statement was queued, and relied on that taking longer.
With cheaper commits it no longer did. The product did what it should, and the answer was right.

**Fix.** The test waits until the statement reports that it has been queued for 0.1 seconds. Its assertions are the same.
