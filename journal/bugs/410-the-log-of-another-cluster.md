# The log of another cluster was let in

**How it showed.** A directory of another cluster that lacked only its identity joined, and the two catalogs were mixed.

**Cause.** The voter's file did not say whose it was, and young clusters have the same terms and indexes.

**Fix.** The file names its cluster and node. It is refused beside another identity, or none. The hint for a node that meets another cluster no longer tells the operator to empty the wrong directory.

**Test.** `catalog`: `the_log_of_another_cluster_is_refused_with_or_without_an_identity_beside_it`.

**Cost.** The catalog format changed.
