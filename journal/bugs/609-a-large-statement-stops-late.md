# A statement that holds gigabytes stops late (open)

**How it showed.** On a node of 12 GiB with one thread, a `GROUP BY` with eight `max` of short texts was canceled when the node held 4 GiB. The client had its error at once, and the node
used another 2.4 s of CPU time. Two `string_agg` in many groups took 0.9 s at 3 GiB. The machine had a load of over 300 on 32 cores.

**Cause.** By reading, and not from a profile: each of those values is an allocation of its own, and a table frees them all in one step. Moving one array when it grows, and the canonical copy of a join's
float keys, are also single steps that grow with the budget ([entry 605](605-large-hash-tables.md)).

**Not fixed.** Checks cannot help, since the memory must be freed in any case. The values would have to lie in a few large blocks. Packing whole groups was [tried](690-millions-of-values-were-freed-one-by-one.md) and [taken back](694-packed-groups-needed-the-disk.md).

**Test.** `hostile::stops::a_statement_that_holds_gigabytes_of_short_strings_stops_within_a_second`, which is expected to fail in some runs.

**What held.** Cancels of a float join of 12 million rows and of windows over 20 and 30 million, on nodes of 8 GiB, were followed by at most 0.14 s in eight tries.
