# A row with one particular key made the scrub skip files

**How it showed.** By reading, and then in a test: after a row with a chosen 64-bit key was loaded, the scrub passed over a damaged file of the same shard.

**Cause.** The scrub reads a shard's hashed tables and then its replicated ones, and skips whatever lies before its bookmark. It took a segment for a replicated table's
if all of its keys had the hash that picks that table's home. Such a segment moved the bookmark past the shard's other files of hashed tables, in every pass.

**Fix.** It goes by the manifest that lists the segment.

**Test.** `the_scrub_reads_on_after_a_row_whose_key_has_the_hash_of_a_replicated_table`, in `shards`.

**Cost.** None.
