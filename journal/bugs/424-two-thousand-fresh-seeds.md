# Two thousand fresh seeds, and the sweep after a rollback

2,002 seeds of the simulation that CI does not run all passed. The first build has [419](419-a-voter-restored-with-its-memory.md) to [422](422-a-detour-that-was-not-forgotten.md), and the second also [423](423-a-leader-behind-a-new-detour.md).

| Test | First build, from 30000 and from 40000 | Second build, from 50000 |
|---|---|---|
| `no_mix_of_faults_loses_a_commit_that_one_voter_still_has` | 588 | 448 |
| `the_cluster_comes_back_whenever_all_nodes_restart` | 296 | 135 |
| `the_few_that_went_on_alone_stop_and_the_majority_never_does` | 99 | 76 |
| `random_faults` | 100 | 20 |
| `random_faults_with_a_clone` | 100 | 21 |
| `random_faults_and_hung_disks` | 99 | 20 |

The cheaper tests got more seeds. Any change to a node shifts the random draws, so a seed repeats a run only on the same build.

**The sweep.** It was suspected of deleting good files once the catalog has been rolled back. It asks the leader which writes are over, and that request carries the digest of the node's history, so a node that has
seen the lost commits stops instead. `a_node_sweeps_no_files_by_a_catalog_that_was_rolled_back` shows that with files. It needed no fix.
