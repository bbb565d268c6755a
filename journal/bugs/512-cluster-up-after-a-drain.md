# `cluster up` after a drain

**How it showed.** After `DRAIN NODE`, stopping that node and `cluster down`, every `cluster up` failed and left all nodes stopped.

**Cause.** The launcher stopped all nodes if one ended, as a removed node does. While the drained node was still a member, it waited for that node to vote.

**Fix.** A node that ends because it was removed is taken out of `cluster.json`, and its directory deleted, as `cluster drain` does. The voters to wait for
are counted among the members that are neither draining nor drained.

Without `cluster.json`, `cluster up` also founded a new cluster over the old nodes' directories, and replaced their secret. It now refuses.

**Tests.** `restores::a_cluster_comes_up_without_the_node_that_it_has_forgotten`, `launcher::no_new_cluster_is_founded_on_the_nodes_of_an_old_one`.

**Cost.** The launcher knows such a node by the words of its last error, which the first test holds.
