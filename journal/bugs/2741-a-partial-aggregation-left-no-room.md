# A partial aggregation that reduced nothing left no room for the final one

**How it showed.** On three idle nodes of 64 MiB and four threads, `min(text)` over 500,000 groups of one row each got 53200 in 10 of 40 runs, about 70 ms after its start.

**Wrong guess.** The packed minimums were new, so their blocks were suspected of holding more than they reserve.
Sampling `shardline.memory` refuted that. What nobody had reserved was about 25 MB, for this query and for one that passes and has the texts as keys. The difference was in what *was* reserved: 32 MB, the whole pool, against 26 MB.

**Cause.** The workers' partial tables grew until they had three quarters of the pool. Blocks of minimums grow in small steps, and so reach that limit exactly, where doubling lists of keys stop well short of it.
A full table keeps all its memory while it delivers its groups. Just then the exchange's buffers and the final aggregation start on the same node, and take their floors, which are never refused. The backstop had already lowered the pool, and nobody could give anything back.

**Fix.** A partial table that has hardly reduced its rows gives up when such tables hold a third of the query's share, and not only at two million groups. It gains nothing from more: at least nine tenths of its rows cross the network either way.

**Test.** `operators::tests::memory_held::a_partial_aggregation_that_reduces_nothing_leaves_room_for_the_final_one`.
