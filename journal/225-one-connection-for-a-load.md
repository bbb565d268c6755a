# A load converts on many threads, and sends on one connection

**The problem.** `shardline load` must be parallel and one transaction, and a transaction lives on one node.

**Measured.** Two million of Larkspur's orders, 1.97 GB of CSV in two files, into four nodes of four threads on one machine. Other work kept
that machine's load average between 70 and 110 on 32 cores, and our crates were built at `opt-level = 1`. So only the ratios count, and CPU time more than the wait.
Two runs, where there are two figures.

| | wait, s | CPU of the client, s | of a coordinator | of each other node |
|---|---|---|---|---|
| psql's `\copy`: the node parses the CSV | 17.5, 24.7 | 1.5, 1.6 | 19.8, 25.8 | 2.1, 2.6 |
| `load --jobs 1` | 17.1 | 18.9 | 14.4 | 2.3 |
| **`load`: 8 threads make binary COPY for one connection** | 10.7, 17.8 | 18.3, 19.9 | 11.7, 14.9 | 2.1, 2.4 |
| two loads at once on two nodes, as two transactions | 5.2, 12.9 | 17.1, 19.9 | 6.2, 9.0 | 2.0, 2.6 |

Converting in the client takes two fifths off the coordinator's work. It also means that the client finds a bad row itself, at once, and knows its file
and line. It uses the nodes' own parser (crate `formats`), so the two cannot disagree.

**The coordinator is then the limit.** It does five or six times the work of any other node, and a second one made the load 1.4 to 2 times as fast.

**Several connections in one transaction** would gain that. It was only reasoned about. Sharing the intent by a token is the small part: the other
sessions must also see the uncommitted `CREATE TABLE`, hand their segments to the session that commits, keep row ids apart from its own, and
fail it when they die. That is a second way to commit, in the code that must never lose data, and it needs fault tests of its own. We left it. Those
who need the speed can run a load on each node, at the price of several transactions. It is the next step if nightly loads become too slow.

**Smaller choices.**
- Rows are sent in the files' order, so the first bad row is the one that is named. Only reading ahead and converting are out of order.
- A COPY takes up to 4 GiB, from any number of files. The driver hears a node's refusal only at a COPY's end, so one without end could send a terabyte for nothing.
- Types are found from every row, which took 5.6 s for these files. A sample would miss the one price with three places, and `COPY` would round it without a word.

**A wrong guess.** We bounded the Parquet row groups in flight by their compressed size, and the client took 730 MiB for a file of 131 MiB. We
blamed the batches that wait to be converted, weighed those, and it took 675. The file's row groups are 99 MB each when decompressed. Counting that,
it takes 410, and is no slower. The CSV above takes 135.
