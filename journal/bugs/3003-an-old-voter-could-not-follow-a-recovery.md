# An old voter could not follow a recovery

**How it showed.** A voter that returns after a [recovery](../3001-the-catalog-outlives-its-voters.md) stops, and says to move its catalog's files away. An independent test did so, and five of five nodes stopped again with the same words. No release had this.

**Cause.** The node's identity still listed it as a voter, so its start made empty files before it heard of the recovery. In the simulation, where disks are slower than links, the news had come first.

**Fix.** What counts is whether the process found such files at its start, or has since become a running voter. The test on real processes now takes that way back too.
