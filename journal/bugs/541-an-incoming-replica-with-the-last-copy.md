# An incoming replica was dropped with the last copy

**How it showed.** A node that was being filled had the only sound file, and was lost for a while. When it returned, it deleted the file.

**Cause.** The catalog checked a drop only if the replica was complete.

**Fix.** Incoming replicas are retired like others (540), and the catalog refuses to drop any replica that holds a segment which too few others hold.
If no node is known to hold a segment, all stand-ins stay, except on a node that is being drained.

**Test.** `state::tests::copies::an_incoming_replica_is_not_dropped_while_it_has_a_file_that_the_others_lack`, in `catalog`.

**Cost.** None beyond 540.
