# The scrub never ran on a node that kept restarting

**How it showed.** A damaged file was still there after four times `--scrub-every`.

**Cause.** The rest was counted from the start of the process, and a pass began at the first file.

**Fix.** A small file, `shards/scrub`, says where the pass is, or when the last one ended. If it cannot be read, or the clock has gone back, a pass begins at once.

**Test.** `copies::the_scrub_reaches_every_file_of_a_node_that_keeps_restarting`.

**Cost.** One small write for each file that is checked, without a sync.
