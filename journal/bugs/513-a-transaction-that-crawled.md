# A transaction that crawled

**How it showed.** A restore of 420 tables of 33 columns into five nodes of 64 MiB held its node at 80% of the budget. From about the 260th table on, each
statement waited ten seconds to be admitted. We stopped it after twelve minutes, at the 301st.

**Cause.** The descriptions of uncommitted files could take half of the pool, and their statistics the other half. A node that full stops admitting, but only
further statements could end the transaction and free the memory.

**Fix.** Statistics have only what the descriptions leave of their half, and are dropped beyond that. The same statements in an ordinary transaction now peak at
47 MiB, and are refused with 53200 after the 345th table. A restore is staged ([500](500-a-restore-of-many-files.md)), took them all, and peaked at 32 MiB.

**Tests.** `statistics_give_way_to_segments` in `coordinator`, and `restores::more_files_than_a_node_could_describe_are_restored`.

**Cost.** A transaction with thousands of files loses its statistics sooner, and its tables then need an `ANALYZE`.
