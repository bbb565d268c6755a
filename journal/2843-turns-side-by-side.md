# The turns of a colocated join run side by side

**Problem.** A join by distribution keys takes one shard at a time ([1542](1542-one-shard-at-a-time.md)). All workers share each turn's table, and wait for one another half a dozen times in it.
On 32 threads, at most four were at work for 46% of the join of lines with orders ([1720](1720-a-flat-profile.md)).

**Choice.** The workers are divided into *lanes*, and each lane takes its own turns. One node has four shards, so 32 threads make four lanes of eight, and four threads make four lanes that wait for nobody.
The number of lanes divides both the turns and the workers, so that all end together. The tables that exist at once must fit into a quarter of the query's share, by a guess from the table's rows and its columns' types. If the guess is wrong, the joins spill as any would.

Handing out turns to whichever lane is free would even out unequal shards. But each turn's operators are made at the start, for a fixed set of workers.

**Result.** Not measured by itself. It is meant to cut waits on idle cores, and the machine had none.
