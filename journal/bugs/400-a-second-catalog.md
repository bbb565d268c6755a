# A founder that founded again

**How it showed.** The process that was given `--init` found its file damaged, and all nodes then served an empty catalog and lost confirmed tables.

**Cause.** Its flag `founding` stayed true for the life of the process, so a voter that started again on no log called `initialize` again.

**Fix.** The flag is taken by the first start of Raft. Nobody is let in until the identity on the disk says that the cluster is founded, and a disk from that time founds nothing if it is given peers.

**Test.** `catalog`: `a_founder_that_loses_its_file_while_it_runs_founds_no_second_catalog`.

**Cost.** None.
