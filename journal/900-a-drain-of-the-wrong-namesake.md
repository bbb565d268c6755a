# A drain of the wrong namesake

Found by: an independent tester of the operator's tools.

**How it showed.** In two ways. A dead machine was replaced by one with the same `--name` and another address, and `DRAIN NODE` drained the live one, which cannot be undone. The dead one could not be named at all.
And a node that had started once without its disk, and then with it again, was two members. `cluster drain` drained the empty one, and then waited for ever for the real one.
Had it seen the empty one as `drained` before that was forgotten, it would have deleted the directory of the real one. That was found by reading, and never shown.

**Cause.** Nothing makes names unique. The statement took the member with the highest id, and so did the launcher, anew at each poll.

**Fix.** `DRAIN NODE` refuses, with 42P09, a name that several members have, not counting those that are `replaced`. It lists them, and `DRAIN NODE 'n4' ID 4` picks one.
`cluster drain` drains every member of the name by its id, and deletes the directory only when all are drained, or are replaced and have no replicas.

**Not done.** A node that returns does not supersede the member that had its address meanwhile. Two nodes that swap addresses would then have each other's disks taken for lost.
So the empty member is a node that is down like any other: it loses its vote after a minute and its replicas after `--lost-after`, and is listed until it is drained.

**Tests.** `a_drain_does_not_guess_between_members_of_one_name` and `the_launcher_drains_every_member_that_a_node_has_been` in [moves.rs](../tests/moves.rs). Both failed before.

**Cost.** One optional clause in the statement, which a script needs where a name is ambiguous. The launcher always sends it, so it cannot drain nodes that still run an older build. No format changed.
