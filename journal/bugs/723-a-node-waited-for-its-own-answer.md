# A node waited for its own answer

**How it showed.** A query on `shardline.queries`, or `CANCEL QUERY`, that reached a node just as its disk began to hang got no answer until the disk recovered.

**Cause.** The node asks itself as it asks others, but without a time limit, and the threads for such calls were held by the disk. Only the waits for a snapshot and for an attempt ended on a node that is unfit.

**Fix.** The guard around every statement now ends it on such a node, whatever it waits for. A commit is outside that guard, as before.

**Test.** `hung_files::a_query_on_the_history_of_a_node_whose_disk_hangs_ends`.

**Cost.** On a node that is unfit, statements that need no disk also fail if they take more than two seconds, and so does a `COPY` that waits for its first rows.
