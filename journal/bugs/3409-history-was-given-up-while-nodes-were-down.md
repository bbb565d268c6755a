# History was given up while its nodes were only down

**Who found it.** An independent test of history.

**How it showed.** Three nodes of eight were down for longer than `--lost-after`. They returned with their disks, and every table was whole, but `UNDROP` failed.

**Cause.** So that no drain waits for it, a past state's file counted as lost if its holders were down and not active. That also held for nodes that were taken for lost.

**Fix.** Only a holder that is draining and down counts so.

**Test.** `a_dropped_table_outlasts_nodes_that_are_taken_for_lost_and_return`.

**Cost.** None.
