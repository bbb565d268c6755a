# The heirs of avoided nodes

**Problem.** Each shard of an avoided node went to its next replica, however many that had. With two machines left out of 50, single nodes had three times the work, and a step's last node ended at 38.5 s where 90% had at 27.5.

## On all nodes: many heirs

Each such shard now goes to the replica with the fewest shards, and among equals to the machine that has inherited least. A node that still has more than the even share hands one on, along the shortest chain that ends at a node with two fewer.
The coordinator keeps the result for as long as the map and the avoided nodes stay the same, and sends it as [exceptions](4090-reads-leave-a-full-machine.md), in under 200 bytes. Writes get these heirs too.

The most shards on a node and on a machine, for the worst of 50 pairs of lost machines. A unit test prints these.

| map | none lost | next replica | spread |
|---|---|---|---|
| laid out on 400 nodes | 4, 32 | 6, 48 | 5, 40 |
| on 352, and grown to 400 | 4, 29 | 6, 42 | 4, 32 |

These are counts. No long statement was timed. The three times of the real cluster did not show on these maps, perhaps since that figure is of the last wave, which takes all that a node has left.

## In a replica group: few heirs lost

With ten machines cut off, groups grew from about 175 nodes to 280. We built a greedy cover of the orphaned shards ([the patch](rivals/4091-few-heirs-in-a-replica-group.patch)).
A machine's cost below is its shards, and 4.8 more for each node that takes part, in the mean of the three groups.

| machines lost | nodes: next replica | cover | mean and fullest machine: next replica | cover |
|---|---|---|---|---|
| 1 | 159 to 170 | 145 to 149 | 49, 60 | 47, **70** |
| 2 | 183 to 203 | 153 to 161 | 53, 74 | 49, 70 |
| 10, evenly apart | 291 to 293 | 240 | 75, 83 | 69, **87** |
| 10, unevenly | 285 to 294 | 201 to 207 | 75, 80 | 64, **94** |

It saves 4 to 15% of all work, but the few nodes that hold many of the orphans are on the lost machine's two neighbours. The fullest machine sets the pace, so groups keep the next replica.
