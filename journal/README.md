# The journal

One entry for each key decision: the problem, the options with their numbers, the choice, and the wrong guesses. [Bugs](bugs/README.md) have a folder of their own.

**The job, and the whole**
- [001](001-job-and-target.md) The job and the target
- [002](002-stack.md) What we build on
- [003](003-stages-and-trees.md) How a query runs on many nodes: stages, trees and counts
- [004](004-baseline.md) The baseline
- [337](337-splitting-the-coordinator.md) Splitting the coordinator

**The network**
- [010](010-transport.md) What a connection, a call and a heartbeat may cost
- [011](011-wire-encoding.md) How rows are encoded for the wire
- [012](012-credit-and-relays.md) Credit, the end of a stream, and wide broadcasts

**The catalog**
- [020](020-catalog-feed.md) How 400 nodes follow the catalog
- [021](021-pins-and-leases.md) What a query pays for its snapshot
- [022](022-rolled-back-voter.md) A voter that may have forgotten
- [023](023-placement.md) Where shards go
- [305](305-the-catalog-on-disk.md) The catalog on disk, on every node
- [2600](2600-a-file-for-the-log.md) Raft's log gets a file of its own
- [2601](2601-checkpoints-that-hold-no-writer.md) Checkpoints that hold no writer
- [306](306-why-voters-grew.md) Why voters grew during a load on 1,000 nodes
- [850](850-a-stuck-learner-is-passed-over.md) A dead voter's vote waited for a node that could not take it
- [900](900-a-drain-of-the-wrong-namesake.md) A drain of the wrong namesake
- [907](907-a-late-join-and-a-running-node.md) A late join and a running node
- [858](858-a-drain-that-was-forgotten.md) A drain is forgotten after a start without the disk

**Storage and statistics**
- [030](030-segment-format.md) Parquet files, read by our own page decoder
- [031](031-fresh-statistics.md) Statistics that keep themselves fresh, through one keeper a table
- [032](032-merges-that-undid-pruning.md) Compaction undid the pruning, and only at full size
- [033](033-cheaper-scans.md) Cheaper scans, and why they stay Parquet

**SQL and its meaning**
- [040](040-expression-kernels.md) Expressions run on Arrow's kernels and our own, without DataFusion's
- [041](041-numerics.md) Numerics have 128 bits and a scale that belongs to the type
- [050](050-own-binder.md) Our own binder, instead of DataFusion's SQL front end
- [051](051-unnesting.md) Subqueries become joins in the binder

**The planner**
- [060](060-one-search.md) One search for join order, exchanges and the ways to send less
- [061](061-what-to-measure.md) Which results to hold and measure
- [062](062-sending-less.md) Sending less, with no new operators
- [063](063-conditions-that-can-fail.md) How far a condition that can fail may move

**Operators**
- [070](070-hash-join.md) The hash join
- [071](071-aggregation-sort-windows.md) Aggregation, sort and windows without DataFusion
- [072](072-sharing-memory.md) Sharing one pool among queries and operators
- [073](073-cheaper-joins.md) Cheaper joins and aggregations

**The front door**
- [080](080-front-door.md) The front door: pgwire's messages, our own conversation
- [081](081-launcher.md) The launcher: whose pid is it, and whose port

**Exact answers**
- [090](090-fuzzer.md) A fuzzer whose queries have exactly one right answer
- [330](330-order-of-a-subquery.md) The order of a subquery is carried as sort keys
- [331](331-small-and-ill-conditioned-numerics.md) Numerics that are too small, and variances that are ill-conditioned
- [332](332-probes.md) Probes: searching for wrong answers one expression at a time
- [333](333-which-small-numerics-are-noise.md) Which small numerics are noise
- [334](334-one-table-and-no-descriptors.md) Describing one table, and a node without file descriptors

**Moving shards**
- [100](100-moves.md) Who moves a shard
- [101](101-splits.md) Splitting shards
- [102](102-tests-of-moves.md) What the tests of moves and repairs stand for

**Memory**
- [110](110-admission.md) Who may run, and what asking costs
- [111](111-holding-the-budget.md) Holding the process to its budget
- [112](112-statements-that-grow.md) Statements that grow while they are planned
- [320](320-charged-at-allocation.md) Memory is charged where it is allocated
- [321](321-nothing-runs-unchecked.md) Functions that can be stopped, and threads that leave their pool
- [340](340-the-hostile-fuzzer.md) A fuzzer that judges what a statement costs
- [341](341-what-holding-costs.md) What it costs to hold under hostile clients and new faults
- [342](342-the-check-with-new-faults.md) The independent check, with new kinds of faults
- [302](302-thousands-of-columns.md) What the hostile fuzzer found in tables and joins of thousands of columns
- [190](190-spilling-narrow-rows.md) What spilling costs a join of narrow rows
- [856](856-uncommitted-files-passed-the-budget.md) The lists of uncommitted files took nodes past their budget

**Writes**
- [120](120-row-ids.md) Deleting rows from files that never change
- [121](121-compaction.md) What to compact, and when
- [122](122-replaying-copy.md) A COPY that outlives a worker

**Faults**
- [130](130-simulation.md) A simulation that no node knows about
- [131](131-silent-nodes.md) Paying once for a silent node
- [132](132-forgetful-voters.md) Voters that forgot: what is closed, and what cannot be
- [300](300-incarnations.md) Two processes as one node
- [301](301-confirmations-and-restarts.md) What a holder confirmed before it restarted
- [310](310-one-judge-of-health.md) One judge of health, and progress as evidence
- [315](315-one-deadline.md) One deadline for a statement
- [316](316-one-lost-link.md) Going around one lost link
- [318](318-where-the-pieces-meet.md) Where fencing, health, deadlines and the catalog's pieces meet

**Four hundred nodes**
- [140](140-cpu-at-400-nodes.md) Where the CPU goes on 400 nodes
- [141](141-slow-nodes.md) A node that is merely slow
- [142](142-growing-by-a-tenth.md) A rebalance that moved everything
- [143](143-the-full-load.md) The load that took the voters over their budget
- [144](144-the-leader-of-a-thousand.md) Statistics have no history
- [145](145-precedence.md) Who goes first on a node
- [146](146-threads-that-give-way.md) Threads that give way
- [147](147-bytes-against-waits.md) Two places where fewer bytes cost too much time

**The independent check**
- [150](150-independent-check.md) An independent check of the promises

**Fewer bytes**
- [160](160-replan-example.txt) A plan that changed in mid-flight
- [161](161-what-each-technique-earns.md) What each way to send less earns
- [162](162-skew-samples-and-fetching.md) Hot keys, samples, fetching, and how wide a shuffle is
- [163](163-local-copies.md) Not sending a node the rows that it has a copy of
- [164](164-plans-for-400-nodes.md) The dearest queries on 400 nodes
- [165](165-hot-keys-in-outer-joins.md) Hot keys under outer joins, and rows that become hot
- [166](166-sparing-work-on-rows.md) Plans that spare work on rows
- [167](167-thresholds.md) A top-N that guesses where it ends
- [168](168-two-findings-of-the-fuzzer.md) Whose hot key, and whose aggregate

**Real machines**
- [170](170-crowded-links.md) A crowded link is not a dead node
- [171](171-one-slow-link.md) One slow link
- [172](172-bytes-in-flight.md) How much may be on its way
- [173](173-large-answers.md) A large answer on its coordinator
- [174](174-from-8-to-64.md) Where the wait goes from 8 to 64 machines
- [175](175-a-thousand-again.md) The load on 1,000 nodes, again

**Found in review**
- [180](180-failed-means-never.md) "Failed" must mean never applied
- [181](181-two-holders-one-machine.md) Two holders on one machine
- [182](182-where-features-meet.md) Where features meet
- [183](183-late-and-wrong-errors.md) Errors that were wrong, or late
- [184](184-restarts.md) Three ways not to come back
- [185](185-segments-removed-long-ago.md) Segments that were removed long ago

**Clients, and changing tables**
- [200](200-the-catalog-for-tools.md) pg_catalog: DataFusion in a process of its own
- [230](230-whose-meaning-in-the-catalog.md) Whose meaning a query on the catalog has
- [201](201-idle-memory.md) Linking at a fixed address
- [202](202-cursors-and-savepoints.md) Cursors and savepoints cost almost nothing here
- [205](205-changing-a-table.md) Changing a table while it is read and written
- [206](206-a-profile-for-every-query.md) A profile for every query, at no cost in bytes
- [207](207-advice.md) Advice on how to distribute a table
- [210](210-flight-sql.md) Flight SQL: Arrow's messages, our own conversation

**Running a cluster**
- [215](215-stopping.md) Stopping a node so that nobody notices
- [216](216-console.md) The console: where its data comes from, and who may ask
- [317](317-seeing-lost-data.md) Seeing lost data, and who holds up a drain

**Security**
- [220](220-users-and-logins.md) Users, logins and the first admin
- [221](221-nodes-prove-themselves.md) Nodes prove themselves, and what that costs
- [222](222-fuzzing-the-listeners.md) What fuzzing the listeners found
- [325](325-threads-for-clients.md) Clients' work gets threads of its own
- [326](326-what-clients-hold.md) One quota for what clients make a node hold
- [327](327-guesses-and-the-log.md) Slowing guessed passwords, and limiting the log
- [328](328-timeouts-in-a-crowd.md) A timeout counts from the statement's arrival
- [329](329-behind-busy-threads.md) Clients that leave, and tickets that wait, behind a node's busy threads

**Files and backups**
- [225](225-one-connection-for-a-load.md) A load converts on many threads, and sends on one connection
- [226](226-a-backup-is-a-client.md) A backup is made by a client

**Builds, formats and other people's files**
- [335](335-format-versions.md) Format versions that nobody has to remember
- [336](336-tables-that-look-like-folders.md) Tables that look like folders

**Formats and upgrades**
- [1000](1000-formats-only-grow.md) An upgrade converts nothing
- [1001](1001-cluster-version.md) The cluster version

**Drains, and the parts of the catalog**
- [1020](1020-no-copy-goes-while-a-file-is-unaccounted-for.md) No copy goes while a file of its shard is unaccounted for
- [1021](1021-a-drain-is-recorded-for-good.md) A drain is recorded apart from its member's state
- [1022](1022-damage-is-noted-on-the-disk.md) Damage is noted on the node's own disk
- [1025](1025-the-catalog-in-four-crates.md) The catalog in four crates

**Overload**
- [1040](1040-a-verdict-is-advice.md) A verdict is advice, and only the end of progress fails a statement
- [2800](2800-one-rule-for-failures.md) One rule for failures
- [2801](2801-a-stopping-node-hands-work-back.md) A stopping node hands its work back
- [2820](2820-kept-shuffles-in-waves.md) A long statement keeps its shuffles, and runs in waves
- [2821](2821-long-statements-under-faults.md) What failures cost a statement that keeps its work
- [1041](1041-pacing-and-shared-syncs.md) Why a load of 400 nodes stalled: one lock, and syncs without a limit

**Loading files**
- [1060](1060-a-guessed-type-changes-no-value.md) A guessed type changes no value
- [1061](1061-csv-as-people-save-it.md) CSV as people save it
- [1062](1062-an-export-is-named-when-whole.md) An export has its name only once it is whole
- [1063](1063-the-loader-connects-as-psql-does.md) The loader connects where psql would
- [1064](1064-parquet-as-its-writer-meant-it.md) Parquet as its writer meant it

**Transactions over Flight, and encryption**
- [1081](1081-flight-tokens-carry-an-epoch.md) Flight tokens say what their client has heard
- [1082](1082-encrypted-by-default.md) Beyond loopback, traffic is encrypted by default

**Texts, times and types**
- [1100](1100-letter-case-is-unicodes.md) Letter case is Unicode's
- [1101](1101-time-zones-from-jiff.md) Time zones from jiff
- [1103](1103-three-descriptions-of-a-column.md) Three descriptions of a column
- [1104](1104-char-time-and-rounded-times.md) char(n), time, and precisions of seconds

**Sources, sinks and runs**
- [1120](1120-sources-and-sinks.md) A scan names a source, and each worker has its own sink
- [1121](1121-metering-every-run.md) Metering every run: rows and own CPU for each operator
- [1122](1122-stopping-a-run.md) Stopping a run without its attempt

**Benchmarks**
- [1124](1124-regret.md) A harness for regret, and what it first found
- [1140](1140-checking-live-answers.md) Checking answers while 200 transactions commit each second
- [1141](1141-a-mix-that-reuse-cannot-flatter.md) A mix that reuse cannot flatter
- [1142](1142-where-three-benchmarks-start.md) Where three benchmarks start
- [1143](1143-earlier-runs-on-one-machine.md) Earlier runs on one machine
- [1144](1144-earlier-runs-on-many-machines.md) Earlier runs on many machines

**Table definitions**
- [1160](1160-where-a-tables-properties-live.md) Where a table's defaults, constraints and comments live
- [1161](1161-hidden-columns.md) Dropped columns and random distribution are both hidden columns
- [1162](1162-sequences.md) A sequence is a counter in the catalog, and the coordinator numbers the rows
- [1180](1180-temporary-tables.md) Temporary tables are ordinary tables in a schema that ends with an intent
- [1181](1181-views-follow-renames.md) A view keeps its text when a view that it reads is renamed

**Checks**
- [1200](1200-the-changes-since-b0da9c4-checked.md) The changes since b0da9c4, checked from outside

**Analysts' functions**
- [1220](1220-the-state-of-a-correlation.md) The state of a correlation
- [1221](1221-percentiles-from-counted-values.md) Percentiles from counted values

**Builds and CI**
- [1240](1240-a-short-loop.md) A short loop
- [1241](1241-ci-side-by-side.md) CI runs its stages side by side

**Stops, estimates and costs**
- [1300](1300-stopping-a-stage-that-overruns.md) When to stop a stage that is over its estimates
- [1301](1301-estimates.md) Estimates that were far off for a reason
- [1302](1302-cpu-in-the-costs.md) Pricing the work on rows, and grouping where nothing moves
- [1303](1303-trials-under-wrong-estimates.md) A top-N under wrong estimates, and the cost of planning it

**Joins that are not quadratic, and rewrites**
- [1320](1320-searched-joins.md) One mechanism for ranges, ORs and NOT IN
- [1321](1321-as-of-lookups.md) As-of lookups as a permission to leave out matches
- [1322](1322-rewrites-for-reports.md) Six rewrites for reports
- [1323](1323-sliding-sums-of-floats.md) Sliding sums of floats

**Small values and fast loops**
- [1340](1340-the-cpu-of-a-row.md) The CPU of a row: the roofline, and where we ended
- [1341](1341-numerics-as-integers.md) Numerics are integers until they overflow
- [1342](1342-forms-from-the-scan-to-the-wire.md) Dictionaries and narrow decimals, from the scan to the wire
- [1343](1343-groups-by-codes.md) Groups by codes, and cheaper sums
- [1344](1344-vectors-chosen-at-run-time.md) Vector instructions chosen at run time, and one bit packer
- [1345](1345-a-table-built-by-all-workers.md) A join's table is made by all workers

**Cheap stages and shuffles**
- [1360](1360-a-stage-in-two-messages.md) A stage in two messages and two wake-ups
- [1361](1361-rows-that-travel-with-their-count.md) Rows that travel with their count
- [1362](1362-arenas-and-huge-pages.md) Arenas and huge pages
- [1363](1363-a-grid-or-fewer-receivers.md) A grid, relays, or fewer receivers
- [1364](1364-workers-decode-side-by-side.md) Workers decode an exchange side by side

**Small commits**
- [1380](1380-a-small-commit-writes-no-file.md) A small commit writes no file
- [1381](1381-where-inlined-rows-live.md) Where inlined rows live, and how scans read them
- [1382](1382-the-log-of-commits.md) The log of commits, and bookmarks
- [1383](1383-what-a-small-commit-costs.md) What a small commit costs without files
- [1384](1384-planted-bugs-in-inlining.md) Do the tests of inlined rows find bugs?

**Selective joins**
- [1400](1400-point-plans.md) Point plans: a selective join is one stage, and fetches by key
- [1401](1401-indexes-that-build-themselves.md) Finding rows by any key
- [1402](1402-cluster-by.md) CLUSTER BY is an order that nobody trusts
- [1403](1403-shared-snapshots-and-no-plan-cache.md) What a short statement need not do again

**Files on all nodes**
- [1420](1420-files-are-a-source-of-the-nodes.md) Files are a source of the nodes
- [1421](1421-scans-of-files.md) Scans of files
- [1422](1422-an-export-names-its-files-last.md) An export names its files last
- [1423](1423-whole-columns-through-a-client.md) Whole columns through a client
- [1424](1424-backups-on-all-nodes.md) Backups on all nodes
- [1425](1425-files-within-a-small-node.md) Files within a small node

**Arrays, JSON and one SQL engine**
- [1440](1440-arrays-and-jsonb-as-ordered-bytes.md) Arrays and jsonb are bytes that sort as the values do
- [1441](1441-functions-that-return-sets.md) One operator for all functions that return sets
- [1442](1442-arrays-and-json-against-duckdb.md) Arrays, sets and JSON against DuckDB
- [1443](1443-one-sql-engine.md) pg_catalog is answered by our own engine
- [1444](1444-recursive-queries.md) Recursion is a loop of the planner, not an operator

**Ordinary faults**
- [1460](1460-a-node-that-is-behind.md) A node that returns is read only once it has caught up
- [1461](1461-compaction-without-a-replica.md) Compaction while a replica is down or full
- [1462](1462-a-slow-leader.md) A leader that is slow hands over

**Matching derived tables**
- [1500](1500-what-a-derived-table-means.md) What a derived table means, and how a query finds it
- [1501](1501-choosing-a-derived-table.md) Choosing between a derived table and its base tables
- [1502](1502-proposing-derived-tables.md) Proposing derived tables

**Keeping derived tables, and the adviser**
- [1520](1520-a-derived-table-is-checked-by-its-reader.md) A derived table is checked by its reader, and no commit looks at it
- [1521](1521-the-adviser-rents-before-it-buys.md) The adviser rents before it buys
- [1522](1522-upkeep-must-not-yield-to-the-overload-that-it-ends.md) Upkeep must not yield to the overload that it ends
- [1523](1523-no-rollups-for-dashboards-under-a-stream-of-commits.md) No rollups for dashboards under a stream of commits

**Hundreds of nodes**
- [1540](1540-replica-groups.md) A query on a third of the nodes
- [1541](1541-a-cheaper-shuffle.md) A cheaper shuffle and broadcast
- [1542](1542-one-shard-at-a-time.md) A colocated join, one shard at a time

**Every core**
- [1560](1560-sorts-and-windows-on-every-core.md) Sorts and windows on every core
- [1561](1561-workers-that-queue-on-one-thread.md) Workers that queue on one thread
- [1562](1562-cheaper-sums-groups-and-scans.md) Cheaper sums, groups and scans
- [1563](1563-a-calendar-joined-with-itself.md) A calendar that is joined with itself
- [1564](1564-link-time-optimisation.md) Link-time optimisation gains too little

**Dashboards and small transactions**
- [1580](1580-why-commits-waited-beside-joins.md) Why commits waited for seconds beside the joins
- [1581](1581-a-flat-profile.md) The live workload's profile is flat
- [1582](1582-snapshots-and-the-feed-from-memory.md) Snapshots and the feed without the voters' disks
- [1583](1583-faults-within-a-second.md) Faults within a second

**Keys, MERGE and dumps**
- [1600](1600-keys-without-an-index-or-a-lock.md) Keys without an index or a lock
- [1601](1601-one-mechanism-for-all-writes.md) One mechanism for UPDATE, MERGE and ON CONFLICT

**Rights, materialized views and tools**
- [1620](1620-roles-and-grants.md) Roles, owners and grants
- [1621](1621-materialized-views.md) Materialized views
- [1622](1622-pg-dump-and-the-real-tools.md) pg_dump, and the real tools
- [1623](1623-new-functions-against-duckdb.md) The new functions against DuckDB
- [1624](1624-row-policies.md) Row policies

**Crowds and stragglers**
- [1640](1640-one-fair-semaphore.md) One fair semaphore
- [1641](1641-sharing-by-tenant.md) Sharing CPU, memory and spill by tenant
- [1642](1642-leaving-a-straggler.md) Leaving a straggler

**History and rolling upgrades**
- [1662](1662-a-history-on-disk-and-a-console-that-holds-still.md) A history on disk, and a console that holds still
- [1664](1664-rolling-upgrades.md) Rolling upgrades
- [1665](1665-what-inlining-lookups-and-small-values-gained-together.md) What inlining, lookups and small values gained together

**Checks of reuse, keys and rights**
- [1680](1680-checking-derived-tables-and-keys-from-outside.md) Checking derived tables and keys from outside

**The CPU of a wide cluster**
- [1700](1700-where-the-cpu-of-a-wide-cluster-goes.md) Where the CPU of a wide cluster goes
- [1701](1701-the-code-in-huge-pages.md) The code in huge pages, at the third try

**The CPU of a row**
- [1720](1720-a-flat-profile.md) The CPU of a row: what a flat profile still gave
- [1721](1721-a-worker-keeps-its-buffers.md) A worker keeps its buffers
- [1722](1722-a-join-by-ranks.md) A join by ranks
- [2722](2722-merges-in-colocated-joins.md) Merges in colocated joins
- [2723](2723-join-tables-for-a-cold-cache.md) Join tables for a cold cache
- [2724](2724-the-price-of-nodes-and-pairs.md) The price of nodes and pairs
- [2725](2725-less-pco-on-the-wire.md) Less `pco` on the wire
- [2860](2860-no-free-pairs-on-wide-clusters.md) No free pairs on wide clusters
- [2861](2861-what-nodes-and-pairs-spend.md) What nodes and pairs spend
- [1723](1723-dense-groups-stay-dense.md) Dense groups stay dense
- [1724](1724-scales-of-quotients-by-vectors.md) The scales of quotients, a vector at a time

**Where plans lose**
- [1740](1740-where-plans-still-lose.md) Where plans still lose
- [1741](1741-filters-that-seem-to-drop-nothing.md) Filters that seem to drop nothing, and plans that flee from measurements
- [1742](1742-work-that-was-done-twice.md) Work that was done twice, or too late

**The tail of dashboards**
- [1760](1760-a-dashboard-that-counted-as-heavy.md) A dashboard that counted as heavy
- [1761](1761-cheaper-lookups-among-inlined-rows.md) Cheaper lookups among inlined rows
- [1762](1762-what-grew-under-a-stream-of-commits.md) What grew under a stream of commits
- [1763](1763-faults-under-the-live-workload.md) Faults under the live workload

**The pace of upkeep**
- [1780](1780-upkeep-waits-until-waiting-has-cost-as-much.md) Upkeep waits until waiting has cost as much
- [1781](1781-what-builds-and-differences-cost.md) What builds and differences cost
- [1783](1783-planted-bugs-of-staleness.md) Planted bugs of staleness

**Large loads and restores**
- [1800](1800-row-groups-on-every-core.md) Row groups on every core
- [1801](1801-the-files-of-one-load.md) The files of one load
- [1802](1802-loads-and-restores-on-400-nodes.md) Loads and restores on 400 nodes

**The package, partitions and foreign keys**
- [1820](1820-a-second-program-for-tests.md) A second program for tests
- [1821](1821-partitions-as-views-of-one-table.md) Partitions as views of one table
- [1822](1822-foreign-keys-that-say-they-are-not-enforced.md) Foreign keys that say they are not enforced
- [1823](1823-prepare-and-execute.md) PREPARE and EXECUTE
- [1824](1824-five-slow-functions.md) Five slow functions, and the percentiles
- [1825](1825-row-policies-for-writes.md) Row policies for writes

**Checks of every mechanism under faults**
- [1840](1840-scenes-for-what-the-check-leaves-out.md) Scenes for what the check leaves out

**Where it stands**
- [1860](1860-where-it-stands.md) Where it stands

**Rules behind the fixes since 7cc14ac4**
- [2050](2050-a-partition-has-the-conflicts-of-a-table.md) A partition has the conflicts of a table
- [2100](2100-one-record-of-dependencies.md) One record of dependencies, and one index of names
- [2150](2150-which-state-decides-rights.md) Which state of the catalog decides a statement's rights
- [2200](2200-one-conversion-for-every-file.md) One conversion for every file
- [2201](2201-rows-of-totals.md) Rows of totals
- [2202](2202-warnings-of-a-statement.md) Warnings of a statement
- [2203](2203-memory-for-reading-files.md) Memory for reading files
- [2204](2204-errands-of-a-commit.md) Errands of a commit
- [2205](2205-the-mark-of-our-files.md) The mark of our files
- [2206](2206-packed-extremes.md) The least and greatest texts of many groups share an allocation
- [2502](2502-what-the-fixes-since-7cc14ac4-cost.md) What the fixes since 7cc14ac4 cost
- [2664](2664-packs.md) Packs: the small segments of parallel loads share files
- [2665](2665-one-sample-for-a-copy.md) A COPY is sampled once, where its rows arrive
- [2666](2666-the-order-of-a-load.md) A load keeps its order
- [2900](2900-what-a-load-pays-for.md) What a load pays for
- [2901](2901-a-transaction-merges-its-own-segments.md) A transaction merges its own segments
- [2902](2902-a-snapshot-keeps-only-what-it-sees.md) A snapshot keeps only the files that it sees
- [2903](2903-a-wider-number-and-a-constant-default.md) A wider number and a constant default rewrite nothing
- [2683](2683-conditions-that-can-fail-run-at-the-scan.md) Conditions that can fail run at the scan
- [2685](2685-the-shapes-that-tools-write.md) The shapes that tools write
- [2620](2620-tests-keep-their-clusters-in-memory.md) Tests keep their clusters in memory, and wait for room
- [2641](2641-small-tables-are-narrow.md) Small tables are narrow
- [2642](2642-a-rewrite-beside-its-writers.md) A table is rewritten beside its writers
- [2704](2704-one-binder-for-each-kind-of-statement.md) One binder for each kind of statement
- [2705](2705-what-an-update-of-a-wide-row-costs.md) What an UPDATE of a wide row costs
- [2742](2742-the-night-workload.md) The Night workload
- [2743](2743-sorts-and-windows-by-ranges.md) Sorts and windows by ranges
- [2744](2744-the-latest-row-of-each-key.md) The latest row of each key
- [2920](2920-an-overload-waits-on-its-own-node.md) An overload waits on its own node, and writers go first
- [2921](2921-a-hot-shard-is-read-on-its-replicas.md) A hot shard is read on its replicas, by their load
- [2922](2922-like-statements-run-as-one.md) A pipeline's like statements run as one
- [2790](2790-where-the-growth-stands.md) Where the work on growth stands
- [700](700-what-the-fixes-cost.md) What the fixes cost
- [2354](2354-three-costs-that-stay.md) Three costs of partitions and views that stay
- [2840](2840-where-a-nodes-cpu-goes.md) Where a node's CPU goes, and why there is no single loop yet
- [2841](2841-the-column-cache.md) The column cache
- [2842](2842-fewer-page-faults.md) Fewer page faults
- [2843](2843-turns-side-by-side.md) The turns of a colocated join run side by side
- [2844](2844-runs-of-one-key.md) Runs of one key are summed without hashing
- [2880](2880-texts-and-uuids-travel-as-numbers.md) Texts and UUIDs travel as numbers
- [2881](2881-sorting-by-ordinals.md) Sorting by ordinals, and numbering partitions
- [2882](2882-wide-rows-stay-in-place.md) Wide rows stay in place
- [2883](2883-more-windows-in-pieces-and-two-distinct-counts.md) More windows in pieces, and two distinct counts
- [2941](2941-thousands-of-partitions.md) Thousands of partitions
- [2942](2942-ids-for-views.md) Ids for views and partitions
- [3020](3020-merges-at-the-end-of-a-parallel-load.md) Merges at the end of a parallel load
- [3021](3021-what-small-nodes-gain-from-warmth.md) Packs stay open, and what else was tried for cold nodes
- [3060](3060-plans-for-what-tools-write.md) Plans for what tools write
- [3061](3061-one-table-for-two-workers.md) One table for two workers
- [3062](3062-keys-that-repeat-now-and-then.md) Keys that repeat now and then
- [3063](3063-a-fifth-of-an-update-is-out-of-reach.md) Why copying chunks cannot bring an UPDATE to a fifth
- [3160](3160-a-subscription-is-fenced-by-its-position.md) A subscription is fenced by its position
- [3161](3161-folding-changes.md) A round of changes is one statement for each table
- [3100](3100-an-overload-keeps-its-throughput.md) An overload keeps its throughput
- [3101](3101-what-a-small-commit-waits-for.md) What a small commit waits for
- [3102](3102-what-a-large-tenants-scans-cost.md) What a large tenant's scans cost
- [3080](3080-long-work-yields.md) Long work yields to queries
- [3081](3081-spill-space-is-taken-back.md) Spill space is taken back from whoever holds most
- [3082](3082-kept-work-on-400-nodes.md) What 400 nodes showed of kept work
- [3083](3083-sessions-can-be-listed-and-ended.md) Sessions can be listed and ended, and a drain does end
- [2962](2962-timings-of-a812e062.md) Timings of a812e062
- [3001](3001-the-catalog-outlives-its-voters.md) The catalog outlives its voters
- [3040](3040-where-the-time-goes.md) Where the time goes
- [3041](3041-finishing-times.md) Finishing times in EXPLAIN ANALYZE
- [3120](3120-clones-and-past-states.md) Clones, and past states that are clones
- [3121](3121-incremental-backups.md) An incremental backup compares values
- [3140](3140-which-libraries-read-the-lake.md) Which libraries read the lake
- [3141](3141-a-table-is-a-set-of-files.md) A lake's table is a set of files
- [3142](3142-an-append-and-its-catalog.md) An append to Iceberg, and its catalog
- [3143](3143-large-uploads-and-the-metadata-service.md) Large uploads, and the metadata service
- [3146](3146-joins-over-iceberg-against-duckdb.md) Joins over Iceberg against DuckDB
- [3007](3007-the-held-out-warehouse.md) The held-out warehouse at 7fc25396
- [3220](3220-where-cpu-and-bytes-go-with-text-keys.md) Where CPU and bytes go with text keys
- [3221](3221-texts-are-shuffled-in-runs.md) Texts are shuffled in runs
- [3222](3222-windows-leaders-and-prefetching.md) A window over a window, the first row of each key, and prefetching
- [3223](3223-the-price-of-a-key-that-repeats.md) The price of a key that repeats
- [3224](3224-why-sorts-gain-less-than-eight-times.md) Why sorts gain less than eight times, and the other checks of text keys
- [3260](3260-a-convoy-of-statements-that-were-not-large.md) A convoy of statements that were not large
- [3261](3261-a-short-statement-that-runs-long.md) A short statement that runs long moves to the heavy threads
- [3340](3340-chains-and-an-upgrade-under-load.md) Chains, and an upgrade under load
- [3341](3341-the-last-check.md) The last check of this release
- [3200](3200-loads-grow-with-the-cluster.md) Admission of loads grows with the cluster
- [3201](3201-what-merges-and-copies-of-files-cost.md) What merges and the copies of files cost
- [3202](3202-an-empty-string-was-slow-to-compare.md) An empty string was slow to compare
- [3240](3240-replica-groups-lie-evenly.md) Replica groups lie evenly on the machines
- [3241](3241-tickets-by-replica-group.md) Tickets and room by replica group
- [3242](3242-fewer-looks-at-the-clock-and-the-memory.md) Fewer looks at the clock and the memory
- [3243](3243-a-profile-guided-package.md) A profile-guided package
- [3244](3244-where-the-time-goes-with-even-groups.md) Where the time goes, with even groups
- [3280](3280-words-that-are-also-names.md) QUALIFY, PIVOT, EXCLUDE and ASOF must stay ordinary names
- [3281](3281-asof-join-as-a-join-on-intervals.md) ASOF JOIN is a join on intervals
- [3282](3282-a-function-is-a-view-with-a-signature.md) A function in SQL is a view with a signature
- [3283](3283-writes-inside-with.md) Writes inside WITH, CREATE OR REPLACE TABLE and temporary views
- [3300](3300-sketches-that-ignore-order.md) Approximate aggregates whose answers do not depend on the order of the rows
- [3301](3301-windows-that-leave-rows-out.md) EXCLUDE, IGNORE NULLS and DISTINCT in windows
- [3302](3302-infinite-times.md) How `infinity` is stored
- [3303](3303-lookaround-without-backtracking.md) Lookaround without backtracking
- [3320](3320-a-manual-of-sixteen-pages.md) A manual of sixteen pages
- [3321](3321-figures-of-earlier-releases.md) Figures of earlier releases
- [3322](3322-the-slowest-step-in-the-console.md) The slowest step, and a reader's own queries
- [3360](3360-serializable-by-validation.md) SERIALIZABLE and FOR UPDATE by validation
- [3361](3361-privileges-on-columns.md) Privileges on columns
- [3362](3362-the-audit-record.md) The record of logins, grants and definitions
- [3365](3365-half-an-hour-of-live-traffic.md) Half an hour of live traffic
- [3368](3368-the-held-out-warehouse-at-0-9.md) The held-out warehouse at 0.9

**0.10**
- [3400](3400-the-catalogs-time.md) The catalog's time
- [3401](3401-the-room-of-a-commit.md) The room of a commit
- [3402](3402-history-goes-last.md) History goes last
- [3450](3450-what-undrop-knows.md) What an UNDROP knows, and which rows a clone gets
- [3500](3500-how-a-change-names-its-row.md) How a change names its row
- [3501](3501-watching-the-sources-catalog.md) Watching the source's catalog
- [3550](3550-a-call-is-one-thing.md) A call of a function in SQL is one thing
- [3551](3551-all-reads-are-premises.md) All that a serializable transaction reads is a premise
- [3600](3600-a-barrier-that-stands-only-after-an-error.md) A barrier that stands only after an error
- [3601](3601-a-revoke-in-an-open-transaction.md) A REVOKE in an open transaction
- [3700](3700-what-a-recovery-must-not-undo.md) What a recovery must not undo
- [3750](3750-telling-a-crash-from-a-restart.md) Telling a crash from a restart
- [3900](3900-where-the-bugs-of-0-10-stand.md) Where the bugs of 0.10 stand
- [4000](4000-where-the-time-goes-beside-other-work.md) Where the time goes beside other work
- [4010](4010-a-throttle-by-the-machine.md) Background work gives way by the machine
- [4050](4050-the-shard-map-changes-in-waves.md) The shard map changes in waves
- [4051](4051-machines-are-kept-even.md) Machines are kept even, and a drain splits nothing
- [4090](4090-reads-leave-a-full-machine.md) Reads leave a full machine
- [4091](4091-heirs-of-avoided-nodes.md) The heirs of avoided nodes
- [4092](4092-short-tickets-by-replica-group.md) Short tickets by replica group
- [4130](4130-long-commits-on-wide-clusters.md) A correction of some thousand rows is inlined on a wide cluster
- [4131](4131-inlined-deletions-of-merged-rows.md) Inlined deletions must not slow the scans of merged segments
- [4132](4132-a-small-commit-wakes-few-nodes.md) A small commit wakes few nodes
- [4170](4170-what-a-parallel-load-waits-for.md) What a parallel load waits for
- [4171](4171-tickets-and-turns-of-loads.md) Tickets and turns of loads
- [4172](4172-two-proposals-at-a-time.md) Two proposals at a time
- [4210](4210-when-a-large-cut-heals.md) When a large cut heals
- [4252](4252-the-next-attempt-as-a-function.md) The next attempt as a function of the last
- [4253](4253-taking-nodes-back-between-waves.md) Taking nodes back between waves
- [4290](4290-when-a-commit-took-effect.md) When a commit took effect
- [4291](4291-what-was-tried-and-left.md) What was looked at and left
- [4900](4900-where-the-work-on-speed-stands.md) Where the work on speed stands
