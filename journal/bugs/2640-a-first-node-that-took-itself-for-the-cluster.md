# A first node took itself for the whole cluster

**Found by** outside tests. A first node whose `--join` named only itself, or that was restarted with `--init`, served a disk from before the others had joined, and confirmed writes.
With an empty disk and `--init` it founded a second cluster beside peers that were running, and that its configuration file named.

**Cause.** [417](417-what-no-voter-can-tell.md) proves that a node cannot tell an old disk from a cluster of one, if both runs have the same options. We took that for the end of the matter.
But the options are ours to choose. `--init` and a `--join` of oneself worked in both runs, so they stayed in scripts while the cluster grew.

**Fix.** No option works in both runs.

| Option | Works | Is refused |
|---|---|---|
| `--init` | on an empty directory, or after an interrupted founding | on a used directory; where a node of `--join` is in a cluster; where a cluster dials this address within 1.5 s |
| `--join` | with the address of another node, which the lone voter then waits for | with none |
| `--alone` | for a cluster of one, which then admits nobody | once the node has caught up and sees another active member |

`--init` no longer overrules a file's `join`, since those are the nodes to ask. A file without `join` implies `--alone`, so the package's unit stays as it was.
The launcher gives a cluster of one `--alone`, and restarts that node with `--join` when it adds others.

**Options that lost.**

- Letting `--alone` work in a larger cluster is safe on that day. But the option would stay in the file until the day of a restore, which is the old bug.
- Refusing `--alone` by the voters that the identity file lists would be quicker than catching up first. That list is saved in the background, so a cluster just drained to one node could be locked out.
- Listening before every founding would add 1.5 s to each local cluster. The launcher has just chosen its addresses and made its secret, so it skips that with a hidden option.

**What is left.** `--init` on an empty disk while all other nodes are down is a first start in every respect. So is `--alone` given by mistake to an old disk, which stops when the others reach it.

**Tests.** `founding.rs` on real processes, and `first_node.rs` in the simulation.
