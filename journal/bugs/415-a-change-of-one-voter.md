# A clone beside a change of one voter

**How it showed.** In a fresh seed of `random_faults_with_a_clone`, both sides of a partition committed, and the digests then stopped the catalog.

**Cause.** Raft adds one voter with no joint configuration. A clone took its vote fence from two of the four voters of a change that was not committed, while its original and the third made a majority of the earlier three.

**Fix.** Until some disk shows that a change is committed, the witnesses must meet the majorities of the earlier voters too. The log names those that are waited for, and an empty disk can take the place of one.

**Test.** `catalog`: `the_earlier_voters_count_until_a_change_is_known_to_be_committed`. It fails without the fix.

**Cost.** A restart in the middle of such a change may wait for one more voter. Testimony has a new field.

**A bug of the first version.** Of four voters, Raft also replaces one with no joint configuration. If a wiped voter had just been replaced so by its successor, a restart of all waited for the wiped one for ever (seed 7006 of `the_cluster_comes_back_whenever_all_nodes_restart`). A voter that is only among the earlier ones now counts as empty once its successor answers. `a_restart_of_all_waits_for_no_wiped_voter_whose_successor_has_just_got_its_vote` forces that moment.
