# A lost replicated table was not shown as lost

**How it showed.** Queries gave XX001, and `shardline.replication` said `under_replicated` or nothing.

**Cause.** Only a reader reported a bad file, and only its own. Nor did a fetch ask caches, so a table could be called lost beside a sound copy.

**Fix.** When a holder's file does not arrive sound, the holder is asked to read it, and reports it. If all holders fail, a fetch asks up to eight nodes for their cached copy.

**Test.** `copies::a_replicated_table_is_repaired_from_a_cache_and_shown_as_lost_without_one`.

**Cost.** One more call for each failed fetch. The wire's format changed.
