# A full disk failed its own clients' reads

**How it showed.** Reads of a replicated table failed with 53100 after 20 s, although other nodes had the rows.

**Cause.** The coordinator reads such a table itself, whether or not it is avoided, and had no room to fetch the files.

**Fix.** After it has failed to fetch a file, the planner has another node read replicated tables and broadcast them.

**Test.** `scarcity::a_node_whose_disk_has_no_room_for_a_replicated_table_has_another_read_it`. The planner's random test plans one seed in eight that way.

**Cost.** Such a statement takes two attempts.
