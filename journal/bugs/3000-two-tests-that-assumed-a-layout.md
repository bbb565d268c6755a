# Two tests that assumed a layout

Both failed in one run of CI, after waiting two minutes, on code that had passed twice. The host had no stall. We replayed each test's steps in a loop, on a busy machine, and looked at the cluster when the wait did not end. **Both tests were wrong, and both of our guesses were too.**

## `the_compaction_of_a_wide_table_comes_to_rest`

It deleted every third id, and waited until no deleted row was stored. In 6 of 17 replays two or four stayed. The files showed why: one held the ids 2239, 2218, 2219, 2240 to 2243 and 2245 to 2248.
Rows of 360 KB make segments of 11 rows when memory is short, and two workers interleave their batches. Two of those 11 ids divide by three, and a segment is rewritten only once a fifth of its rows are deleted. So the node was right to rest.

We had guessed that compaction found no room beside the column cache. No compaction was ever put off.

The test now loads 4,000 rows and deletes every second. So the same 2,000 rows stay, its assertions are unchanged, and a segment would need more than six runs of ids to be spared.

## `a_copy_outlives_a_worker_that_dies_under_it`

It sent 300,000 rows, and then waited for the worker to begin a file. In 7 of 18 replays the worker had none after six seconds, while the client's own node had four. A client that falls silent leaves its last rows in buffers, and a file is begun only for a full row group.
We had guessed that a short round had finished the file before the test looked. Such a round needs 128 MB.

The client now goes on sending until the worker has a file. It still kills the worker in the middle of the COPY, and counts every row.
