# A backup of many long views

**How it showed.** On nodes of 128 MiB, 10 MB of views could be saved but not restored (53200), and 40 MB could not be saved (54001).

**Cause.** A backup read all of `shardline.definitions`, which is built in memory. A restore kept all of its definitions in its session until the commit.

**Fix.** A backup lists names and sizes with `shardline.objects`, 2,000 at a time, and asks `shardline.definition_of` for one statement at a time. A first version
listed all names at once, which a node of 64 MiB refused for 19,950 long ones. A restore commits its definitions in hidden pieces ([500](500-a-restore-of-many-files.md)).

A view within a few bytes of the longest statement could not be restored either, since a backup writes its name in full. `CREATE VIEW` now refuses a view
whose saved statement would not parse. A later change can still make that statement too long or too complex, such as a renaming that it must spell out. So a
backup binds all of its statements before it saves a row, and fails with the name of one that would not work. [515](515-a-view-of-many-tables.md) replaced that
refusal, and saves such a view.

**Tests.** `restores::more_views_than_a_node_could_list_are_saved_and_restored`, `restores::a_full_catalog_is_saved_by_the_smallest_node`, `restores::the_longest_view_that_is_accepted_is_restored`.

**Cost.** One more round trip for each table and view. The tool cannot save a cluster of an older build; that build's own tool does.
