# Why a transaction still counts its files

An ordinary transaction or one `COPY` is refused (53200) once describing its files takes a quarter of its node's budget ([500](500-a-restore-of-many-files.md)).
That comes before the commit, and loses nothing. These ways to lift it were followed through the code. None was built.

| Way | What stops it |
|---|---|
| Commit each round as a piece of a stage | A stage hides names, and not segments. A piece for a table that exists would be seen at once, and `discard_stage` could undo it only by dropping the table. |
| Stage the rows in a hidden table, and move them at the end | A segment's description names its table, and a commit may add only the files of its own intent. Rows are numbered by their transaction. The move would list every segment again, in one command. |
| Mark segments with their stage | Every reader of a manifest must then know the mark: scans, sizes, repair, splits, and above all compaction, which must never merge hidden rows with others. One that is missed shows uncommitted rows, or drops committed ones with the stage. |
| Keep the descriptions on the node's disk | Each later statement lays all of them over its snapshot, and sends them to the nodes that read the table. Savepoints copy them, and the commit changes their holders when a replica has moved. All of these would have to work in pages. |
| Drop the summaries when memory is short | They are about half of a description, so the limit would only double, and scans could no longer skip those files. |
| Stage `load --create` | It helps only a new table, and only between COPYs of 4 GiB. The table's name would stay taken for a lease after a node dies, so the load could not be repeated at once. |

The third and the fourth would work. Both change the path of every commit, where a mistake loses rows, to remove a refusal that a second transaction gets around.
So it stays a known issue, and `memory::a_transaction_of_thousands_of_segments_..` stays expected to fail.
