# The changes since b0da9c4, checked from outside

The changes touch how segments become durable, when a drain deletes, and what a table's definition can say. So they were checked on real processes, with scripts that
were written from the documents and share no code with the changes' own tests. Each run used a build from shortly after its change. The machine's 32 cores had a load of 90 to 235, so times say little.

## What held

| Subject | Method | Outcome |
|---|---|---|
| Snapshots, commits and memory | Clients recorded 47,724 requests under 65 overlapping faults, on 5 to 8 nodes of 128 MiB. The record was judged by [the promises](../check/promises.md), but not by those about time | No wrong row and no lost write. At most 66 MiB |
| Shared syncs | Writers ran on every node while `strace` made `fsync` or `linkat` fail, lag or hang. Then all nodes lost power, and the segments of two nodes of five, or one of three, were deleted | Every confirmed write was whole |
| Drains ([1020](1020-no-copy-goes-while-a-file-is-unaccounted-for.md)) | The leaving node had the only sound copy of some files, and 11 to 18 of those were hidden for two minutes, while nodes were added and killed | In 4 of 4 runs the drain waited, and ended 42 to 44 s after the files were back. b0da9c4 lost rows in its one run |
| `ALTER TABLE` beside writers | 748 overlapping pairs of statements on two nodes. The result had to be what PostgreSQL makes of those that committed, in some order | All agreed. Both committed in 74 |
| Identity columns and `CHECK` | Four writers, 106 `ALTER TABLE`s and 9 losses of power | 200,952 rows with as many different values |
| Definitions, temporary tables and the new types | Over 30,000 random statements and reads beside PostgreSQL 15, through savepoints, restarts, growth, backups and restores | No difference |
| Temporary tables that hide a permanent one | Their node was paused or cut off for 80 s, or the commit that made them got 40003 | 55000, or the temporary rows. Never the permanent table |
| Flight transactions | 1,054 transactions and lone writes while connections were reset and the node was killed | Each was saved whole or not at all, as its client was told |
| An unread `BEGIN` | 15 forms, each in a text that was too long and in one that was not UTF-8 | Nothing committed by itself |

## What did not

- **Two slow disks held up everybody.** Where each `fsync` took 6 s on two nodes of five, a write on a sound node had no answer after 50 s. b0da9c4's longest took 5.1 s.
  This was found before the change was merged. After the fix, the longest took 8.0 s. With syncs of 2 s, a slow node's own client still waits up to 35 s, against 5.5.
- **A list without a header lost a row, or was refused** ([1201](bugs/1201-a-list-without-a-header.md)).
- **`to_char(time '24:00', 'HH24')` gave `00`.** It was the only difference in 1,974 statements on `char(n)`, `time` and precisions of seconds.
- **An export of CSV may need an option to load**, which the error names: `--empty-rows keep` for a row of NULLs or blanks, and `--quoting csv` for a `.tsv` with tabs and line ends in one row's values.
  Of 300 random files, none loaded with other rows.

One wrong guess: a drain that had no replicas left and yet took nearly six minutes looked like a fault of the new rule. The record showed that clients had held snapshots open for up to 290 s.

## Tests that were changed

Each changed test was compared with its old form. These were not simply as strict or stricter:

| Test | Verdict |
|---|---|
| `test_a_driver_may_write_behind_a_proxy_that_takes_no_pings` | It had become weaker: it forgave any three refusals. The old form cannot hold, since the driver drops tokens ([1081](1081-flight-tokens-carry-an-epoch.md)). Now the proxy decodes the headers, and a run is void only if the driver presented an old token. That was so in 5 of 205 runs. All three writes must succeed on one connection, as before |
| `test_a_proxy_may_spread_the_calls_of_a_driver_over_its_connections` | The same assertions, for a client that takes new tokens. One that does not is now refused by design, and has its own test |
| The judge's test for [833](bugs/833-an-uneven-overload.md) | It was expected to fail, and asked that nobody be blamed. Its successor must pass, and asks that no statement fail. So nothing tests the older aim, which has been given up |
| `known_oddities` | It pins our answers where it had expected PostgreSQL's to fail. The differences remain |
| `a_bad_row_is_named_and_leaves_nothing_behind`, `what_would_lose_or_double_rows_is_refused` | A file in each now loads as its writer meant, and an ambiguous one has taken its place |

Two promises are worded otherwise. P15 names the locale C.UTF-8. P73 no longer says that the tools check every certificate: they take a node's self-signed one, but only where they would have done without TLS.
