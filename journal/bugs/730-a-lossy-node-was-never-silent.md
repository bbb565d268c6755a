# A node on a lossy link could not be silent

**How it showed.** Found by reading. A write went on probing a node that had died on a lossy link, until it was listed as down. And one answer cleared a lossy node that had been silent.

**Cause.** A node had one suspicion, of either kind, and the later replaced the earlier.

**Fix.** The monitor keeps the two kinds apart.

**Test.** `health`'s `a_node_can_be_both_silent_and_on_a_lossy_link`.

**Cost.** Nothing that we know of.
