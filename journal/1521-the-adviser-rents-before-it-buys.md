# The adviser rents before it buys

**The problem.** Statements arrive at any node, their shapes come and go, and a fifth never recur. Nobody knows how long a shape will stay, or what its table's upkeep will cost.

**Where it runs.** On the catalog's leader, which every node already calls for each snapshot. A node sends at most one message a second, with at most 16 statements, and none while its statements are cheap.
Gathering from all nodes on a timer would wake 400 idle ones. Keeping the counts in the catalog would turn reads into writes. So a new leader counts anew, and each table's definition carries what it cost before.
The jobs are spread over all nodes, since a leader of 128 MiB cannot coordinate ten writes.

**One unit.** A statement costs its operators' measured CPU, 1 ms for each node of each stage, and 5 ns for each byte. The first 15 ms count for nothing, since no table could save them.
With a least price of 2 core-seconds, that is all that keeps the adviser away from small tables.

| decision | rule | rejected |
|---|---|---|
| build | Ski rental: the savings forgone reach the price. They fade with a half-life of an hour | A fixed count of repeats builds for lookups and waits too long for costly joins |
| which literals vary | Those that differ among the shape's last four to six statements | With two or three, a literal with three values agrees by chance one time in three or nine |
| refresh | At once, if the table was asked for since its last refresh. Rests double while commits keep coming, up to twenty times the refresh's duration | A fixed period is too slow after a load, or too fast under a stream of commits. Upkeep as a share of savings is unbounded, since savings can exceed the cluster's cores |
| drop | A balance of two builds to start with and four at most. Savings add, upkeep and a small rent subtract | Predicting upkeep: it depends on which dimensions the loads touch |
| a rollup's saving | What the shape measurably cost before, less what it costs now | The planner's share s gives s / (1 - s) times the cost, which is noise near 1 |
| a copy's saving | That estimate, up to three quarters | Its readers have unlike shapes, so an earlier mean says nothing about one of them |

**Estimates of size can be a hundred times too low**, and a small rollup is written by one node. So such a build stops at two million rows for each part, and starts again with 32 parts. A larger one is judged only when it has been written.

**Not built.** Two candidates are never merged into a third. The adviser sorts only its own tables, and ignores `CREATE INDEX`: base tables have indexes that build themselves, and sorting them would give up their order of loading.
