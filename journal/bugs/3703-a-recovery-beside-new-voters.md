# A recovery went ahead beside voters that its copy did not list

**Found by** an independent test of the operator's tools.

**How it showed.** A standby was stopped while the voters were replaced. `recover --confirm` there succeeded, and all five running voters ended when that node started.

**Cause.** It dialled only the voters of its copy.

**Fix.** It asks all members of the copy for the voters that they know. That takes the secret, so a node notes the path of its secret file in `secret-path`, and the documented command works unchanged. If members listen and none can be asked, it refuses. It still cannot find a cluster in which every member has been replaced.

**Test.** `a_recovery_is_refused_beside_a_voter_that_the_copy_does_not_list_and_names_what_it_loses`.

**Cost.** One small file in a node's directory. It holds a path, and no secret.
