# The least and greatest texts of many groups share an allocation

**The problem.** A canceled `GROUP BY` with `max` of texts [took seconds to free its values](bugs/609-a-large-statement-stops-late.md), each of which was an allocation.

**Options.** Setting groups aside [needed the disk](bugs/694-packed-groups-needed-the-disk.md). Keeping short values in the slot itself helps only up to about 30 bytes. One arena for a whole table would be copied in one long step whenever replaced values fill it. Neither of those two was built. Instead 128 groups share a block, which is repacked by itself.

**What is left.** `string_agg` and sums of very long numerics still take an allocation for each group, and the kernel needs time for each gigabyte that it gets back.

**Gain.** After the cancel of eight `max` of texts, a node used 0.28 s of CPU time at 1.8 GiB. Before, it used 1.23 s at 2.0 GiB. That is one run of each, on a busy machine. The speed of the aggregation itself was not compared.
