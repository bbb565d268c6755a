# A drain deleted a last copy that seemed absent

This has been mended since: see [1020](../1020-no-copy-goes-while-a-file-is-unaccounted-for.md).

**How it showed.** Two holders' disks were emptied. The third's sound file gave ENOENT for 95 seconds, by an injected fault, and its node was drained meanwhile. The file was deleted, and the table gave XX001 for good.
`shardline.replication` had said `lost` before. With EIO in place of ENOENT, the drain waited and the rows came back.

**Found by** an independent tester of [970](970-damage-that-was-forgotten.md).

**Cause.** A drain keeps a file that cannot be read, but believes a disk that says that there is none (`has_unlisted_files`). No node can tell that from a file that is really gone.

**No fix was built.** A drain could wait for as long as any table has lost a file of the shard. Then one lost table would stop every move of its shards until it is dropped.

**Test.** `a_drain_keeps_a_last_copy_that_is_absent_for_a_while` in `shards`, which is expected to fail.
