# Nodes that join a first node which went on alone

**How it showed.** In the simulation, a first node with no `--join` was cut off on its oldest disk ([417](417-what-no-voter-can-tell.md)), and new nodes joined it. When the network healed, sound nodes of the real cluster ended as fenced, and at later starts as copies.

**Cause.** The new nodes got ids that the sound ones had. They had started later, so they passed for those nodes' latest processes. A connection names a cluster and a node, and no history, so that is decided before histories are compared.

**Not mended then.** [428](428-two-clusters-from-one-directory.md) has the fix. It would take ids that two histories cannot share, which changes the identity on disk and the handshake. No attempt was made. No confirmed commit of the real cluster was lost:
once the other side is stopped and the first node is given an empty directory, the cluster has them all.

**Test.** `simulation`, expected to fail: `a_first_node_that_went_on_alone_and_was_joined_stops_no_sound_node`. It asserts that recovery.
