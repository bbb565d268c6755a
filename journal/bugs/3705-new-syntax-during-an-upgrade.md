# An upgraded node used what the old ones lack

**Found by** an independent test of upgrades.

**How it showed.** From 0.5, `array_upper` and `x || array` failed on upgraded nodes until the last was done. From 0.8, views with `QUALIFY` and checks with `num_nonnulls` were stored, and failed on the old nodes. A role's `serializable` was stored, and ignored there.

**Cause.** Only the functions of version 9 were gated, by a list that nothing checked. Syntax that the binder lowers was not gated at all.

**Fix.** One table gives each function's version, and a test compares it with the functions that each saved release had. Below version 6 the two array functions are lowered to older ones. Each clause of 0.9 asks for its version. No mechanism finds a future clause that forgets to: that would take the grammar of each release.

**Test.** `a_function_that_a_release_lacks_waits_for_a_later_cluster_version`, and `the_cluster_serves_without_a_node_that_is_down_and_its_version_waits_for_that_node`. No older program ran beside this one.

**Cost.** Until such an upgrade is complete, the clauses of 0.9 fail with 55000 in plain queries too.
