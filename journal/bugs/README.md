# Bugs

One entry for each: how it showed, its cause, the fix, its test and the cost. [700](../700-what-the-fixes-cost.md) sums up the costs.

**Tests and checks**
- [350](350-tests-that-shared-a-limit.md) Tests that shared a limit of their process
- [351](351-cubic-planning.md) Planning was cubic in the keys of a join
- [352](352-an-oracle-that-is-wrong.md) An oracle that is wrong
- [353](353-faults-that-ci-never-reached.md) Faults that CI never reached
- [354](354-an-exception-without-a-cause.md) An exception without a cause
- [355](355-the-promises-checked-a-third-time.md) The promises, checked a third time
- [356](356-a-test-that-raced-the-kernel.md) A test of turns that raced the kernel
- [358](358-a-node-s-last-lines-could-be-lost.md) A node's last lines could be lost
- [359](359-tests-that-could-fail-by-chance.md) Tests that could fail by chance
- [360](360-no-election-on-slow-disks.md) No election ended on slow disks
- [870](870-a-listing-that-was-not-the-truth.md) A test took a listing of the disks for the files that must stay
- [871](871-a-probe-taken-for-an-answer.md) A test could take a probe for an answer
- [872](872-seeds-that-waited-for-a-core.md) Seeds of the simulation spun for a lock of the kernel

**The catalog**
- [400](400-a-second-catalog.md) A founder that founded again
- [401](401-two-old-disks.md) Two old disks vouched for each other
- [402](402-empty-disks-half-caught-up.md) Empty disks that had only begun to catch up
- [403](403-a-detached-disk-is-not-empty.md) A detached disk testified as empty
- [404](404-alone-on-an-old-disk.md) A first node, alone on an old disk
- [405](405-two-histories.md) Two histories with the same numbers
- [406](406-a-failed-sync-in-the-cache.md) A failed sync was believed from the cache
- [407](407-the-last-commit-of-a-lone-node.md) A flipped bit undid the last commit
- [408](408-a-flipped-bit-in-a-running-voter.md) Damage in a running voter was passed on
- [409](409-segments-without-an-identity.md) Segments without an identity were deleted
- [410](410-the-log-of-another-cluster.md) The log of another cluster was let in
- [411](411-a-drain-beside-a-dead-node.md) A drain beside a dead node
- [412](412-an-old-id-for-an-empty-disk.md) An empty disk got an old id
- [413](413-fenced-by-its-own-past.md) A node was fenced by its own earlier start
- [414](414-all-voters-changed.md) A node never found the new voters
- [415](415-a-change-of-one-voter.md) A clone beside a change of one voter
- [416](416-a-join-whose-answer-was-lost.md) A join whose answer was lost
- [417](417-what-no-voter-can-tell.md) Two rollbacks that no node can tell
- [418](418-another-history-without-a-call.md) Another history, when its leader cannot be asked
- [419](419-a-voter-restored-with-its-memory.md) A voter restored with its memory
- [420](420-the-few-stop-and-not-the-majority.md) The few stop, and not the majority
- [421](421-the-state-again-and-again.md) A voter was sent the whole state again and again
- [422](422-a-detour-that-was-not-forgotten.md) The later pieces of an update were asked of an earlier source
- [423](423-a-leader-behind-a-new-detour.md) A node waited for a dead voter while its leader was in reach
- [424](424-two-thousand-fresh-seeds.md) Two thousand fresh seeds, and the sweep after a rollback
- [425](425-a-clock-from-outside-stopped-the-voters.md) A node that had been cut off stopped the catalog when it came back
- [426](426-what-false-alarms-cost.md) What the false alarms of a restore cost
- [427](427-nodes-that-join-a-lone-first-node.md) Nodes that join a first node which went on alone
- [428](428-two-clusters-from-one-directory.md) Two clusters from one directory
- [429](429-an-address-is-not-a-disk.md) A node that had come by a voter's address testified for it
- [670](670-a-vote-that-had-moved.md) Voters on disks from before a vote moved
- [671](671-an-old-catalog-beside-new-segments.md) An old catalog beside new segments
- [672](672-a-state-without-its-log.md) A voter did not testify to a state that it had just installed
- [673](673-the-two-proofs-again.md) The two proofs, read again
- [674](674-a-frame-before-the-pong.md) A frame before the pong
- [675](675-a-join-that-was-given-up.md) A join that was given up
- [874](874-five-nodes-and-one-voter.md) A cluster of five was up with one voter
- [875](875-one-stuck-joiner-kept-all-votes.md) One joining node that was stuck kept the others from their votes
- [876](876-memos-that-fell-behind.md) Memos that fell behind
- [877](877-a-join-during-the-start.md) A join during the start that gives up another
- [878](878-a-node-that-cannot-vote.md) A node that could not vote kept the catalog at two voters
- [879](879-a-learner-kept-the-old-clock.md) A learner's clock made the voters start again and again

**Transactions**
- [430](430-truncate-removed-unseen-rows.md) A TRUNCATE removed rows that its transaction never saw
- [431](431-update-after-truncate.md) An UPDATE brought rows back after a TRUNCATE
- [432](432-write-into-a-renamed-table.md) A write landed in a table that had been rotated away
- [433](433-drop-of-an-unseen-view.md) A DROP removed a view that it never saw
- [434](434-two-commits-broke-a-view.md) Two commits left a view that could not be read
- [435](435-set-local-in-a-string.md) SET LOCAL was ignored in a string of statements
- [436](436-failed-fetch-skipped-rows.md) A FETCH that failed skipped its rows
- [437](437-flight-logins-shared-a-session.md) Two Flight logins shared a session
- [438](438-stale-flight-handles.md) A stale Flight handle named another statement
- [439](439-half-a-flight-transaction.md) Half an ADBC transaction was committed after a restart
- [440](440-adbc-commit-on-a-stopping-node.md) ADBC's commit failed on a stopping node, and was saved
- [441](441-flight-denied-a-commit.md) Flight denied a commit whose outcome was unknown
- [442](442-flight-error-after-a-commit.md) Flight gave an error for a write that it had committed
- [443](443-load-failed-when-it-could-not-print.md) A load failed after its commit because it could not print
- [444](444-abandoned-ingest.md) An abandoned ingest kept its session for ever
- [445](445-attempt-numbers-wrapped.md) The number of an attempt wrapped
- [446](446-lapsed-lease-reported-as-lost-data.md) A lapsed lease was reported as lost data
- [447](447-empty-parameters-wrote-again.md) An empty batch of parameters wrote the last ones again
- [448](448-restart-denied-a-flight-commit.md) After a restart, Flight denied a commit that was saved
- [449](449-stop-between-two-commit-calls.md) A stopping node ended in the middle of a driver's commit
- [450](450-flight-denied-an-earlier-commit.md) Flight denied a commit of an earlier session
- [857](857-deletions-were-compared-in-pairs.md) Deletions were compared in pairs
- [880](880-a-refused-savepoint-undid-the-statement-before.md) A refused savepoint undid the statement before it
- [881](881-a-failed-begin-let-its-statement-commit.md) A failed BEGIN let the statement behind it commit
- [882](882-pgjdbc-never-prepared-again.md) pgJDBC never prepared a statement again
- [883](883-a-cancel-over-tls-seemed-to-fail.md) A cancel request over TLS seemed to fail
- [920](920-loaders-on-one-flight-connection.md) Loaders on one Flight connection stopped each other
- [921](921-a-call-behind-sixteen-cursors.md) A Flight call waited for ever behind sixteen cursors
- [922](922-parameters-that-were-used-again.md) Flight used parameters again if the text gave rows
- [925](925-adbc-fell-into-autocommit.md) After a fault, ADBC's writes committed by themselves
- [926](926-errors-that-grpc-makes-up.md) A Flight write that timed out in its client was saved
- [940](940-a-commit-that-stopped-the-catalog.md) A commit that stopped the catalog
- [884](884-a-full-quota-refused-a-rollback.md) A full quota refused a driver's own ROLLBACK TO
- [885](885-nested-savepoints-were-forgotten.md) Nested savepoints of one name were forgotten too soon
- [886](886-a-refused-text-lost-its-begin.md) A refused text lost its BEGIN
- [927](927-an-idle-connection-could-not-write.md) An ADBC connection that was closed while idle could not write
- [887](887-a-programs-savepoints-took-the-drivers-room.md) A program's savepoints took the driver's room
- [960](960-adbc-wrote-in-a-transaction-it-did-not-know-of.md) ADBC wrote in a transaction that it did not know of
- [961](961-a-late-flight-write-joined-the-next-transaction.md) A late Flight write joined the next transaction
- [860](860-a-late-commit-said-that-data-was-lost.md) A late commit said that its table had lost data
- [962](962-adbc-could-not-write-behind-a-proxy.md) ADBC could not write behind nginx or HAProxy
- [963](963-a-proxy-that-closes-every-connection.md) Behind a proxy that closes every connection, rolled back writes were saved

**Answers**
- [460](460-correlated-rows-computed-twice.md) Rows of a correlated subquery were computed twice
- [461](461-create-table-as-rounded.md) CREATE TABLE AS made columns that rounded later rows
- [462](462-backup-rounded-quotients.md) A backup rounded stored quotients
- [463](463-equal-quotients-differed.md) Equal quotients differed
- [464](464-true-difference-taken-for-noise.md) A true difference was taken for rounding noise
- [465](465-view-read-times-in-readers-zone.md) A view read its quoted times by its reader's clock
- [466](466-prepared-statement-mislabelled-columns.md) A prepared statement gave values under the wrong names
- [467](467-parameter-cut-to-a-date.md) A parameter was cut to a date
- [468](468-volatile-keys-and-operands.md) Volatile window keys and join operands were drawn too often or too seldom
- [469](469-catalog-queries-answered-wrongly.md) Eleven kinds of queries on the catalog were answered wrongly
- [470](470-small-wrong-answers.md) Small wrong answers in expressions and rewrites
- [471](471-parameter-taken-for-a-changed-result.md) A parameter was taken for a change of a prepared statement's result
- [472](472-series-mixed-the-copies-of-rows.md) A series in a select list mixed the copies of different rows
- [473](473-window-missed-a-constant-key.md) A window missed the constant key of a grouping set
- [474](474-variance-of-quotients-did-not-fit.md) The variance of quotients could not be stored
- [475](475-floats-between-two-shortest-forms.md) Floats between two shortest forms
- [476](476-a-commit-without-a-token-was-denied.md) Flight denied the saved commit of a client without a token
- [477](477-groups-of-regular-expressions.md) A group of a regular expression took the wrong text
- [478](478-kelvin-sign-matched-k.md) Ignoring case, `k` matched the Kelvin sign
- [479](479-series-mixed-rows-that-look-alike.md) A series in a select list mixed rows that look alike
- [480](480-constant-keys-of-grouping-sets.md) Constant keys of grouping sets gave other rows than in PostgreSQL
- [481](481-precision-of-seconds-in-new-tables.md) A new table lost the precision of `timestamp(0)`
- [482](482-float-sum-ignored-its-subquerys-order.md) A sum of floats ignored the order of its subquery
- [483](483-statement-timestamp-in-a-pipeline.md) `statement_timestamp()` stood still in a pipeline
- [484](484-system-columns-in-pg-attribute.md) `pg_attribute` had no system columns
- [485](485-catalog-filter-on-the-wrong-side.md) A filter in a catalog query moved to the wrong side of an outer join
- [486](486-small-differences.md) `COLLATE` after a cast, `age` in a repeated hour, and two more
- [487](487-floats-in-a-moving-frame.md) Floats in a moving frame, and distinct floats, were added in another order
- [488](488-a-view-one-byte-too-long.md) A view could be one byte too long for its backup
- [489](489-short-names-in-sources.md) Short names in SOURCES took more memory than was reserved
- [490](490-two-needless-errors.md) Two needless errors
- [630](630-a-collation-on-a-position.md) A collation on a position
- [631](631-floats-printed-halfway.md) Floats that printed as a halfway number
- [632](632-case-within-brackets.md) Case within brackets
- [633](633-text-beside-varchar.md) Text beside varchar
- [634](634-an-ordered-sum-of-floats.md) An ordered sum of floats
- [635](635-a-column-of-rounded-seconds.md) A column of rounded seconds
- [760](760-portal-saw-later-writes.md) A portal saw writes that came after its Bind
- [761](761-catalog-limit-lost-its-order.md) A LIMIT in a subquery on the catalog lost its ORDER BY
- [762](762-catalog-trusted-orders.md) Queries on the catalog skipped sorts that they needed
- [763](763-catalog-positions.md) Positions in queries on the catalog were misread
- [764](764-catalog-unnest-of-groups.md) Rows that `unnest` had made of groups were merged
- [765](765-catalog-intervals-and-floats.md) Queries on the catalog compared intervals and some floats wrongly
- [766](766-infinite-range-offset.md) An infinite offset in a RANGE frame gave wrong frames
- [767](767-read-only-could-be-undone.md) A read-only transaction could be made to write
- [768](768-window-result-kept-a-length.md) A window function's result kept its argument's declared length
- [769](769-rare-queries.md) Five rare queries differed from PostgreSQL
- [770](770-constant-key-under-order-by.md) A constant key of a ROLLUP could not be sorted by
- [771](771-name-parameters-were-not-cut.md) Parameters of the types name and "char" were not cut
- [772](772-a-cursor-kept-its-time-zone.md) A cursor kept the time zone of its DECLARE
- [773](773-volatile-sort-keys.md) Volatile sort keys stood for the wrong outputs
- [774](774-distinct-items-on-the-catalog.md) Distinct items on the catalog were not sorted
- [775](775-the-unnamed-portal-outlived-a-simple-query.md) The unnamed portal outlived a simple query
- [776](776-mixed-line-ends.md) COPY accepted mixed line ends
- [777](777-array-became-an-alias.md) ARRAY after a cast became an alias
- [778](778-constant-keys-on-the-catalog.md) The catalog accepted constant keys, and DISTINCT in a window
- [779](779-two-signs-before-a-number.md) Only one sign was part of a number
- [780](780-three-valid-spellings.md) Three valid spellings were syntax errors
- [781](781-what-stays-different.md) What stays different
- [782](782-a-sorted-series-shared-one-random-key.md) A sorted series shared one random key
- [783](783-random-keys-under-grouping-sets-and-distinct-on.md) Random sort keys were not shared under grouping sets or DISTINCT ON
- [784](784-string-agg-of-numbers-on-the-catalog.md) On the catalog, string_agg took numbers
- [785](785-names-of-array-columns.md) On the catalog, arrays and their items had no names
- [786](786-two-spellings-were-syntax-errors.md) Two valid spellings were syntax errors
- [923](923-what-asyncpg-sends.md) Parameters of open type, and a pool's reset
- [924](924-a-parameter-was-taken-for-a-key.md) A parameter was taken for a key of a ROLLUP
- [928](928-a-subquery-in-a-key-of-a-rollup.md) A subquery in a key of a ROLLUP
- [859](859-a-subquery-in-a-key-of-a-window.md) A subquery in a key of a ROLLUP and of a window
- [929](929-keys-that-are-equal-once-folded.md) Keys that are equal once folded
- [930](930-small-things-of-clients-and-tools.md) Small things of the clients and the tools
- [861](861-keys-that-differ-in-a-constants-type.md) Keys that differ only in a constant's type

**Numerics**
- [636](636-a-scale-belonged-to-the-type.md) A numeric's scale belonged to its type
- [637](637-a-computed-column-refused-places.md) A computed column refused more places
- [638](638-a-semi-join-merged-equal-values.md) A semi join merged values that its condition told apart
- [639](639-using-showed-the-right-key.md) USING showed the right side's key
- [640](640-a-copy-of-short-fields-with-long-values.md) A COPY of short fields with long values
- [641](641-a-match-hid-a-failing-constant.md) A match in an IN list hid a constant that fails
- [642](642-averages-arrived-as-text.md) Averages arrived as text
- [643](643-computed-numerics-looked-declared.md) Computed numerics looked declared
- [644](644-the-catalog-refused-to-group-quotients.md) Catalog queries refused to group by a quotient
- [645](645-a-far-epoch-was-rounded-once.md) A far epoch was rounded once, and in PostgreSQL twice
- [646](646-differences-that-had-no-test.md) Known differences had no test

**Backups and loads**
- [500](500-a-restore-of-many-files.md) A restore of many files
- [501](501-a-backup-of-many-views.md) A backup of many long views
- [502](502-a-row-too-long-to-restore.md) A row too long to restore
- [503](503-a-checksum-for-the-manifest.md) A checksum for the manifest
- [504](504-two-backups-into-one-folder.md) Two backups into one folder
- [505](505-a-file-that-passed-for-its-header.md) A file that passed for its header
- [506](506-the-end-of-a-copy.md) The end of a COPY
- [507](507-partitions-named-one-by-one.md) Partitions named one by one
- [508](508-files-that-a-load-passed-over.md) Files that a load passed over
- [509](509-an-object-with-a-folder-s-name.md) An object with a folder's name
- [510](510-links-into-a-delta-table.md) Links into a Delta table
- [511](511-parts-across-a-split.md) Parts across a split
- [512](512-cluster-up-after-a-drain.md) `cluster up` after a drain
- [513](513-a-transaction-that-crawled.md) A transaction that crawled
- [514](514-advice-to-leave-out-a-sound-table.md) Advice to leave out a sound table
- [515](515-a-view-of-many-tables.md) A view of many tables stopped every backup
- [516](516-a-view-that-depends-on-the-day.md) A view that could be restored only on some days
- [517](517-gigabytes-in-one-batch.md) A backup with gigabytes in one batch
- [518](518-a-view-that-cannot-be-bound-again.md) A view that could not be bound again
- [519](519-a-table-far-from-its-log.md) A table far from its log
- [840](840-parquet-files-joined.md) Parquet files that were joined end to end
- [841](841-an-index-that-was-no-column.md) An index of pandas that was no column
- [842](842-stray-quotes.md) Stray quotes that swallowed rows
- [843](843-a-file-reached-twice.md) A file that was reached twice
- [844](844-empty-and-hidden-files.md) An empty gzip file, and hidden names
- [845](845-why-a-transaction-still-counts-its-files.md) Why a transaction still counts its files
- [846](846-a-listing-that-ended-early.md) A listing that ended early
- [847](847-a-manifest-without-files.md) A manifest without its files
- [848](848-pages-that-are-no-listing.md) Pages that are no listing
- [849](849-the-launcher-behind-a-proxy.md) The launcher took a proxy for a node that serves
- [901](901-one-column-in-two-spellings.md) One column in two spellings
- [903](903-an-export-of-two-snapshots.md) An export of two snapshots
- [904](904-a-check-against-nobody.md) A check against nobody
- [905](905-parts-that-did-not-fit.md) Parts that did not fit
- [906](906-a-backups-folder-loaded-unchecked.md) A backup's folder, loaded unchecked
- [908](908-a-url-without-a-port.md) A URL without a port

**Segments**
- [520](520-a-flipped-bit-between-nodes.md) A flipped bit between two nodes
- [521](521-a-flipped-bit-in-a-spill-file.md) A flipped bit in a spill file
- [522](522-long-bounds.md) Long values were copied into the catalog
- [523](523-a-sparse-wide-table.md) A sparse wide table could not be read
- [524](524-a-compaction-of-documents.md) A compaction of documents passed the budget
- [525](525-a-compaction-without-end.md) A compaction without end
- [526](526-an-update-of-a-wide-table.md) An update of a wide table passed the budget
- [527](527-a-split-of-added-columns.md) A split left a table with added columns unreadable
- [528](528-all-listings-at-once.md) All listings of a shard at once
- [529](529-one-shard-stopped-a-compaction.md) One shard stopped the compaction of a whole table
- [530](530-ids-that-lie-far-apart.md) Deleted rows whose ids lie far apart

**Replicas**
- [540](540-a-drain-and-the-last-sound-copy.md) A drain deleted the last sound copy
- [541](541-an-incoming-replica-with-the-last-copy.md) An incoming replica was dropped with the last copy
- [542](542-the-scrub-read-the-cache.md) The scrub read the cache
- [543](543-a-write-on-two-disks.md) A write was confirmed on two disks although other nodes were free
- [544](544-full-disks-for-good.md) Full disks stayed full
- [545](545-spills-on-a-shared-disk.md) One query filled the disk that nodes share
- [546](546-repair-waited-for-a-full-disk.md) Repair waited for a full disk
- [547](547-a-node-that-cannot-create-files.md) A node that could not create files stayed up
- [548](548-one-lost-file-stopped-growth.md) One lost file stopped all growth
- [549](549-a-lost-replicated-table-was-hidden.md) A lost replicated table was not shown as lost
- [550](550-the-scrub-and-restarts.md) The scrub never ran on a node that kept restarting
- [551](551-commits-failed-during-splits.md) Commits failed while shards were split
- [552](552-commits-waited-for-a-paused-node.md) Commits waited for a paused node during a split
- [553](553-two-lost-nodes-stopped-other-tables.md) Two lost nodes stopped writes to other tables
- [554](554-the-sweep-stopped-at-one-file.md) The sweep stopped at the first file that it could not delete
- [555](555-a-shunned-node-did-not-stand-in.md) A write stayed on two disks although a third node could take it
- [556](556-a-drain-gave-up-an-unlisted-copy.md) A drain gave up a sound copy that the catalog had written off
- [557](557-the-code-of-a-write-without-replicas.md) The code of a write that lacked replicas depended on which failed last
- [558](558-a-drain-of-a-node-that-is-down.md) A drain gave up the last copy on a node that was down
- [559](559-a-lost-node-seemed-empty.md) A lost node seemed to have no replicas before they were dropped
- [380](380-a-full-disk-as-an-internal-error.md) A full disk was reported as an internal error
- [381](381-a-half-sent-row-and-the-reserve.md) The rest of a half-sent row could take the catalog's reserve
- [382](382-two-disks-after-a-short-search.md) A write was confirmed on two disks after a search that gave up early
- [383](383-a-node-that-finishes-no-copy.md) A commit waited for ever for a node that finished no copy
- [384](384-a-lost-file-stopped-a-split.md) A shard with a lost file was not split
- [385](385-last-copies-on-a-dead-draining-node.md) Last copies on a dead node that was being drained stopped moves and splits
- [386](386-a-drain-trusted-unread-copies.md) A drain gave up an unlisted file without having the other copies read
- [387](387-a-commit-with-no-time-left.md) A commit that had waited for replicas ended with an unknown outcome
- [388](388-a-commit-of-files-that-were-gone.md) A commit went on looking for files that were gone
- [389](389-a-drain-beside-two-full-disks.md) A drain was stuck beside two full disks
- [390](390-a-part-of-a-merged-segment-with-deletions.md) Reading a part of a merged segment with deleted rows failed
- [391](391-two-disks-beside-a-lossy-or-stalled-node.md) A write stayed on two disks beside a node on a lossy link, or one that had stalled
- [392](392-a-majority-that-finishes-no-copy.md) A write waited for ever for a majority that finished no copy
- [393](393-advice-used-up-a-commits-last-seconds.md) Asking who is down could use up a commit's last seconds
- [394](394-a-statement-that-lay-unread.md) A node that hardly ran gave its error after 30.2 seconds
- [395](395-a-directory-taken-from-under-its-node.md) A directory was taken from under its running node, which went on confirming writes
- [396](396-whole-frames-out-of-place.md) A whole frame that was repeated, left out or overtaken passed its checksum
- [397](397-two-nodes-on-one-folder-of-segments.md) Two nodes on one folder of segments deleted each other's files
- [398](398-a-late-error-for-a-write-without-a-majority.md) A write whose majority finished no copy got its error late
- [399](399-commits-shared-their-files.md) All commits compared their deletions under one allowance of files
- [800](800-a-lone-voter-on-a-slow-disk.md) A lone voter on a slow disk was never elected
- [801](801-one-key-made-the-scrub-skip-files.md) A row with one particular key made the scrub skip files
- [802](802-stand-ins-that-finish-no-copy.md) A write fails late if its stand-ins finish no copy either
- [855](855-an-open-transaction-and-new-replicas.md) An open transaction does not read new replicas (open)
- [902](902-a-write-without-shards.md) A write without shards
- [941](941-files-of-older-snapshots.md) Files that only older snapshots read were never mended
- [970](970-damage-that-was-forgotten.md) Damage that a query found, and that was forgotten
- [972](972-damage-found-by-a-scan-that-was-dropped.md) Damage was forgotten if its scan was dropped
- [862](862-a-last-copy-that-seemed-absent.md) A drain deleted a last copy that seemed absent

**Security**
- [560](560-a-statement-overflowed-the-parser.md) One statement overflowed the parser's stack
- [561](561-views-over-views.md) Views over views overflowed the binder's stack
- [562](562-a-pushed-down-condition-grew-too-deep.md) A pushed-down condition grew too deep
- [563](563-brackets-ignored-the-timeout.md) Many brackets ignored the timeout
- [564](564-strangers-filled-memory-through-flight.md) Strangers filled memory through the Flight port
- [565](565-small-batches-ended-a-flight-connection.md) Small batches ended a Flight connection
- [566](566-idle-strangers-delayed-logins.md) Idle strangers kept others from logging in
- [567](567-strangers-took-every-descriptor.md) Strangers took every file descriptor
- [568](568-a-reader-kept-the-admin-waiting.md) A reader kept the admin from listing and canceling
- [569](569-a-reader-got-a-node-declared-lost.md) A reader got a sound node declared lost
- [570](570-a-dropped-user-fetched-rows.md) A dropped user went on fetching rows
- [571](571-password-changes-filled-every-node.md) Password changes filled every node
- [572](572-an-open-data-directory.md) A data directory that existed stayed open to everybody
- [573](573-cursors-took-every-descriptor.md) A reader's cursors took every file descriptor
- [574](574-long-statements-kept-others-from-being-parsed.md) One user's long statements kept others from being parsed
- [575](575-guesses-delayed-other-addresses.md) Wrong passwords delayed logins from other addresses
- [576](576-a-team-lost-logins-to-the-share-of-descriptors.md) A team lost logins to the share of descriptors
- [577](577-an-open-snapshot-filled-every-node.md) Changes behind an open snapshot filled every node
- [578](578-long-statements-kept-the-memory-for-parsing.md) One user's long statements kept the memory for parsing
- [579](579-a-canceled-statement-waited-for-a-thread.md) A canceled statement waited for a thread
- [680](680-a-user-and-strangers-took-every-descriptor.md) A user and strangers together took every file descriptor
- [681](681-endless-copies-took-every-place.md) One user's COPYs took every place
- [682](682-queued-statements-locked-out-the-admin.md) A reader's queued statements locked out the admin
- [683](683-one-statement-took-every-descriptor.md) One statement took every file descriptor
- [684](684-what-users-can-still-keep-from-others.md) What users can still keep from others
- [685](685-a-canceled-copy-waited-for-a-thread.md) A canceled COPY waited for a thread
- [686](686-sums-of-tiny-numerics-passed-the-budget.md) Sums of tiny numerics took a node past its budget
- [687](687-two-users-took-all-threads-and-tickets.md) Two users took all session threads, or all tickets
- [688](688-queued-plans-kept-long-statements-out.md) One user's queued plans kept others' long statements out
- [689](689-the-longest-statement-waited-for-a-smaller-one.md) The longest statement waited for a smaller one
- [690](690-millions-of-values-were-freed-one-by-one.md) Millions of values were freed one by one (taken back)
- [691](691-nested-nullif-could-not-be-stopped.md) Nested nullif in CREATE TABLE AS could not be stopped
- [692](692-hostile-runs-on-fresh-seeds.md) Hostile runs on fresh seeds
- [693](693-short-nested-texts-were-parsed-after-their-timeout.md) Short, deeply nested texts were parsed after their timeout
- [694](694-packed-groups-needed-the-disk.md) Packed groups needed the disk, although they fitted into memory
- [695](695-a-test-took-a-parse-for-granted.md) A test took a Parse for granted
- [873](873-ten-seconds-for-each-user.md) A standstill served one user at a time

**Memory**
- [580](580-empty-fields-of-a-copy.md) Empty fields of a COPY
- [581](581-idle-threads-kept-memory.md) Idle threads kept the memory
- [582](582-more-threads-than-memory.md) More threads than the memory allows
- [583](583-a-copy-for-every-float-key.md) A join copied its table for every float key
- [584](584-a-list-of-long-keys.md) A list of long keys
- [585](585-a-sketch-for-every-key.md) A sketch for each of thousands of keys
- [586](586-rows-sent-without-credit.md) Rows sent without credit
- [587](587-one-sort-key-many-times.md) One sort key, many times
- [588](588-floods-outlived-their-clients.md) Floods outlived their clients
- [589](589-a-timeout-in-a-long-row.md) A timeout in the middle of a long row
- [590](590-long-steps.md) Long steps between two checks
- [591](591-a-thread-that-does-not-grow.md) A thread that allocates without growing
- [592](592-parameters-before-their-room.md) Parameters were made before their room was granted
- [593](593-a-date-of-two-megabytes.md) A date of two megabytes
- [594](594-half-a-row-and-no-spill-quota.md) Half a row, and no spill quota
- [595](595-padded-rows-had-no-width.md) Padded rows had no width
- [596](596-declared-types-kept-twice.md) A prepared statement kept its declared types twice
- [597](597-one-way-to-spawn.md) One way to spawn
- [598](598-unasked-rows-of-many-queries.md) The unasked rows of many queries
- [599](599-nulls-of-a-wide-table.md) The NULLs of a wide table
- [600](600-batches-of-booleans.md) Batches of booleans
- [601](601-stacks-asked-for-no-room.md) Stacks asked for no room
- [602](602-a-sample-of-long-strings.md) A sample of long strings
- [603](603-casts-of-an-ingest.md) The casts of an ingest
- [604](604-ready-without-memory.md) Ready, with no memory for a statement
- [605](605-large-hash-tables.md) Large hash tables were made without a check
- [606](606-attacks-that-once-failed.md) Attacks that once failed, and the second to stop
- [607](607-no-child-process.md) Why clients' work does not run in a child process
- [608](608-the-sort-of-a-string-agg.md) The sort of a `string_agg` could not be stopped
- [609](609-a-large-statement-stops-late.md) A statement that holds gigabytes stops late (open)

**Stalls**
- [610](610-the-verdict-on-hung-disks.md) The check's verdict on hung disks depended on chance
- [611](611-a-node-that-cannot-follow-the-catalog.md) A full disk under a changing catalog held up every node
- [612](612-most-disks-hang.md) No answer while most disks hung
- [613](613-a-node-that-loses-large-packets.md) A node whose links lose large packets stayed in service
- [614](614-a-starved-node.md) A node that is starved of CPU held up the others
- [615](615-own-reads-on-a-full-disk.md) A full disk failed its own clients' reads
- [616](616-a-commit-on-a-hung-disk.md) A commit that compared deleted rows waited for its hung disk
- [617](617-reads-that-hang.md) Reads that hang were not noticed
- [618](618-a-copy-into-a-hung-disk.md) A COPY into a node whose disk hangs never ended
- [619](619-an-answer-in-a-spill-file-that-hangs.md) A spill file that hangs held the thread that answers clients
- [620](620-rings-and-stars.md) A ring or a star of links failed statements
- [621](621-a-disk-that-hangs-again-and-again.md) A disk that hangs for three seconds at a time stayed in service
- [622](622-the-rows-of-a-copy-dropped-when-needed.md) A COPY's rows were dropped at the moment they were needed
- [623](623-a-lost-link-that-only-rows-cross.md) A lost link that only rows cross held shuffles for 15 seconds
- [624](624-a-large-catalog-on-a-disk-that-hangs.md) Open: a large catalog on a disk whose reads hang
- [625](625-a-former-voter-waited-for-itself.md) A former voter waited for itself before each piece of the catalog
- [626](626-the-promises-checked-again.md) The promises, checked again
- [627](627-a-hung-disk-passed-for-work.md) The wait for a hung disk passed for work
- [628](628-a-plan-that-came-late.md) A plan that came late was not tried again
- [710](710-a-large-catalog-whose-reads-hang.md) A large catalog on a disk whose reads hang
- [711](711-a-commit-outlasted-its-timeout.md) A commit outlasted its timeout
- [712](712-late-errors-while-most-disks-hung.md) Errors came late while most disks hung
- [713](713-a-commit-with-a-deadline-of-its-own.md) A commit had a deadline of its own
- [714](714-a-node-that-hardly-runs.md) A node that hardly ran answered its clients late
- [715](715-detours-that-outlived-their-relays.md) Detours outlived their relays
- [716](716-the-queue-began-an-outage-afresh.md) The queue began an outage afresh
- [717](717-locks-held-during-a-spill.md) Locks were held during a spill
- [718](718-twenty-seconds-for-a-lone-disk.md) A lone node's hung disk missed the 20 seconds
- [719](719-the-long-waits-measured-again.md) The waits of 9 to 15 seconds, measured again
- [720](720-one-lucky-copy.md) One lucky copy made a write wait for a crowded link
- [721](721-a-flight-commit-was-canceled-unasked.md) A commit over Flight was canceled unasked
- [722](722-a-stopped-commit-left-its-intent-open.md) A stopped commit left its intent open
- [723](723-a-node-waited-for-its-own-answer.md) A node waited for its own answer
- [724](724-a-commit-kept-too-much-time-for-giving-up.md) A commit kept too much time for giving up
- [725](725-slow-answers-added-up.md) Slow answers of the catalog added up
- [726](726-three-stalls-that-are-left.md) Three stalls that are left
- [727](727-a-starved-leader-on-a-busy-machine.md) A starved leader on a busy machine
- [728](728-a-sync-that-hung-alone.md) A sync that hung on one file
- [729](729-a-starved-node-among-busy-peers.md) A starved node did not stand out among busy peers
- [730](730-a-lossy-node-was-never-silent.md) A node on a lossy link could not be silent
- [731](731-several-nodes-behind-a-narrow-link.md) Several nodes behind one link that loses large packets
- [732](732-rings-and-stars-again.md) Rings and stars: an attempt that was taken back
- [733](733-a-slow-leader.md) A leader that is slow is not replaced
- [734](734-late-errors-of-a-starved-node.md) A starved node's errors can still be late
- [735](735-a-sync-blamed-while-all-disks-stood-still.md) A node was blamed for a sync while all disks stood still
- [830](830-one-limit-for-all-stand-ins.md) A write without a majority has one limit for all of its stand-ins
- [831](831-clients-left-while-their-messages-waited.md) Clients that had left were served if their messages waited for room
- [832](832-the-wait-for-a-third-copy.md) A write that has its majority waits long for a third copy (open)
- [833](833-an-uneven-overload.md) An uneven overload got sound nodes blamed
- [839](839-a-stand-in-that-had-little-time.md) A stand-in that had little time was taken for stalled
- [851](851-many-stalls-are-an-overload.md) Many stalls at once as a sign of overload: an attempt that was taken back
- [852](852-a-stand-in-beside-a-slow-replica.md) A write waited 30 seconds for its third replica although a stand-in was free
- [853](853-a-deposed-leader-erased-verdicts.md) A deposed leader erased its successor's verdicts
- [971](971-a-lost-link-after-a-cut-off.md) A link that was lost soon after a cut-off
- [863](863-a-reset-during-a-flood-of-the-http-port.md) A reset during a flood of the HTTP port

**Others**
- [1023](1023-a-lapsed-lease-passed-for-lost-data.md) A lapsed lease still passed for lost data
- [1024](1024-the-sweep-overtook-other-upkeep.md) The sweep overtook other upkeep, which then reported damage
- [1042](1042-a-commit-waited-twice.md) A commit waited for a hung disk, and then for the catalog
- [1065](1065-zstandard-with-a-skippable-frame.md) Zstandard that begins with a skippable frame
- [1080](1080-a-begin-in-an-unread-text.md) A BEGIN in a text that the node could not read opened nothing
- [1083](1083-four-unsafe-defaults.md) Any database name, others' statements, old options and the host's memory
- [1102](1102-doubles-rounded-at-other-steps.md) Doubles were rounded at other steps than PostgreSQL's
- [1201](1201-a-list-without-a-header.md) A list without a header lost a row, or was refused
- [1385](1385-inlined-rows-ate-the-reserve.md) Inlined rows ate the disks' reserve
- [1386](1386-two-blocks-in-one-message.md) A backup failed when one message completed two blocks
- [1426](1426-a-file-s-fault-was-blamed-on-the-node.md) A file's fault was blamed on the node
- [1427](1427-s3-requests-had-a-total-timeout.md) S3 requests had a total timeout
- [1428](1428-blocks-that-shared-a-message.md) Blocks that shared a message
- [1445](1445-a-type-that-grew.md) A type that grew by four bytes
- [1463](1463-a-stand-in-that-the-commit-had-not-heard-of.md) A commit took a new stand-in for one that was dropped
- [1464](1464-a-change-of-voters-that-the-witnesses-had-missed.md) A change of voters that the witnesses had missed
- [1465](1465-a-removed-node-was-called-a-clone.md) A removed node was told that it had a clone
- [1466](1466-a-test-that-waited-for-ever-on-a-refusal.md) A test of Flight waited for ever on a right refusal
- [1480](1480-small-commits-and-lookups-checked.md) Small commits, lookups and stopped stages, checked against the promises
- [1503](1503-a-constraint-younger-than-its-rows.md) A constraint that is younger than the rows
- [1524](1524-conditions-on-row-ids-pruned-loaded-segments.md) Conditions on row ids pruned loaded segments
- [1602](1602-definitions-that-changed-beside-a-key-or-a-default.md) Definitions that changed beside a key or a default
- [1660](1660-images-that-no-crash-leaves.md) Images that no crash leaves
- [1661](1661-a-full-node-refused-small-writes.md) A full node refused its clients' small writes
- [1663](1663-a-large-message-near-the-ceiling.md) A large message near the ceiling
- [1666](1666-caches-of-sleeping-threads.md) The caches of sleeping threads
- [1700](1700-a-probe-that-set-off-probes-for-ever.md) One probe of a link set off probes on all nodes, for ever
- [1743](1743-a-test-of-bytes-that-failed-by-chance.md) A test of bytes that failed by chance
- [1782](1782-two-refusals-on-derived-tables.md) Two statements on derived tables were refused without reason
- [1860](1860-replicas-that-restart-in-turn-were-taken-for-an-outage.md) Replicas that restart in turn were taken for an outage
- [1861](1861-short-statements-used-up-the-tries-alone.md) Short statements used up a query's tries alone

**Since 7cc14ac4**
- [2000](2000-shared-join-repeated-rows.md) A shared join repeated rows when one reader joined a table twice
- [2001](2001-lookup-dropped-a-key-with-an-equal-hash.md) A lookup dropped a key that hashed like another
- [2002](2002-rollup-outlived-a-not-null.md) A rollup outlived the NOT NULL that it relied on
- [2003](2003-early-sum-overflowed-on-a-dropped-row.md) Summing up early overflowed on a row that the join drops
- [2004](2004-union-all-lost-its-order.md) UNION ALL lost the order of its sides
- [2005](2005-short-selects-were-syntax-errors.md) Short forms of SELECT were syntax errors
- [2006](2006-flight-sent-the-end-of-the-day-as-midnight.md) Flight sent 24:00 as midnight, and saved a write whose rows it could not send
- [2007](2007-sliding-sum-depended-on-the-size-of-the-table.md) A sliding sum of floats depended on the size of the table
- [2008](2008-table-hid-the-catalog.md) A user's table hid the catalog's
- [2009](2009-limit-did-not-end-a-recursion.md) A LIMIT did not end a recursion
- [2010](2010-asyncpg-could-not-use-arrays.md) asyncpg could not send or read arrays
- [2011](2011-whole-row-kept-old-columns.md) A whole row kept the columns of an earlier day
- [2012](2012-record-kept-escapes.md) `json_to_record` kept the escapes of a string
- [2013](2013-parameter-for-two-columns-was-cut.md) A parameter for two columns was cut to the first one's type
- [2014](2014-index-columns-were-counted-from-one.md) An index's columns were counted from one
- [2015](2015-catalog-made-up-comments.md) The catalog made up comments, and left out NOT NULL
- [2016](2016-rare-statements-differed.md) Eight rare statements differed from PostgreSQL
- [2017](2017-ingest-dropped-a-namesake.md) An ingest dropped a table of the same name in another schema
- [2018](2018-ingest-cut-or-refused-arrays.md) An ingest cut or refused arrays
- [2019](2019-flight-denied-all-keys.md) Flight SQL denied all keys
- [2020](2020-portal-could-not-be-moved.md) A portal could not be moved, and a seed could not be a parameter
- [2021](2021-new-table-lost-a-collation.md) CREATE TABLE AS lost a collation
- [2022](2022-partitions-were-shown-as-views.md) Partitions were shown as views, and dumped without their rows
- [2023](2023-name-was-taken-for-a-varchar.md) A name was taken for a varchar
- [2024](2024-limit-waited-for-every-side.md) A LIMIT waited for every side of a UNION ALL
- [2025](2025-written-row-kept-its-sources-collation.md) A written row kept the collation of its source
- [2050](2050-a-trimmed-log-passed-for-one-without-conflicts.md) A trimmed log passed for one without conflicts
- [2051](2051-a-partition-was-taken-for-the-view-that-stores-it.md) A partition was taken for the view that stores it
- [2052](2052-a-staged-copy-skipped-every-check.md) A staged COPY skipped every CHECK
- [2053](2053-races-on-partitions-lost-and-doubled-rows.md) Races on partitions lost and doubled rows
- [2054](2054-a-keyed-write-failed-beside-add-column.md) A keyed write failed beside ADD COLUMN
- [2055](2055-a-partition-that-was-left-out-kept-its-rows.md) A partition that was left out kept its rows
- [2056](2056-a-dump-left-a-parent-short-of-rows.md) A dump left a parent short of rows
- [2057](2057-some-whole-upserts-were-not-run-again.md) Some whole upserts were not run again
- [2058](2058-long-writes-starved-among-short-ones.md) Long writes starved among short ones
- [2059](2059-a-commit-could-not-read-a-newer-bound.md) A commit could not read a newer bound
- [2060](2060-more-gaps-of-partitions-as-views.md) More gaps of partitions as views
- [2100](2100-a-self-reference-meant-a-namesake.md) A table's reference to itself meant a namesake
- [2101](2101-a-foreign-key-outlived-what-it-referenced.md) A foreign key outlived what it referenced
- [2102](2102-a-new-default-dropped-a-sequence.md) A new default dropped a serial column's sequence
- [2103](2103-names-of-parts-were-outside-their-schema.md) The names of keys and sequences were outside their schema's names
- [2104](2104-views-and-checks-lost-their-types-and-keys.md) Views and checks lost their types and keys
- [2105](2105-a-drop-committed-beside-a-new-dependent.md) A drop committed beside a new dependent
- [2106](2106-a-materialized-view-could-not-be-rewritten.md) A materialized view could not be rewritten or given away
- [2107](2107-sequences-were-read-and-set-on-old-snapshots.md) Sequences were read and set on old snapshots
- [2108](2108-the-catalog-denied-foreign-keys.md) The catalog denied foreign keys
- [2109](2109-writes-passed-restarts-and-new-actions.md) Writes passed restarts and new actions
- [2110](2110-an-enum-ran-out-of-ranks.md) An enum type ran out of ranks
- [2111](2111-a-new-view-took-a-namesakes-comments.md) A new view took its namesake's comments
- [2150](2150-a-new-user-read-every-table.md) A new user read every table
- [2151](2151-an-open-transaction-escaped-a-revoke.md) An open transaction escaped a REVOKE
- [2152](2152-a-new-membership-met-old-policies.md) A new membership met old policies
- [2153](2153-createrole-set-an-admins-password.md) CREATEROLE set an admin's password
- [2154](2154-a-partition-showed-hidden-rows.md) A partition showed the rows that its parent hid
- [2155](2155-drop-user-opened-a-view.md) DROP USER opened the rows behind a view
- [2156](2156-a-doubled-key-quoted-a-hidden-row.md) A doubled key quoted a hidden row
- [2157](2157-a-refused-policy-left-its-table-open.md) A refused policy left its table open
- [2158](2158-functions-of-sequences-asked-too-little.md) The functions of sequences asked for too little
- [2159](2159-a-refresh-read-the-catalog-as-its-sender.md) A refresh read the catalog as its sender
- [2160](2160-a-grant-on-a-sequence-stopped-backups.md) A grant on a sequence stopped every backup
- [2161](2161-a-restore-gave-tables-to-a-namesake.md) A restore gave tables to a namesake of a built-in role
- [2162](2162-a-broken-policy-stopped-a-restore.md) A broken policy stopped a restore
- [2163](2163-an-export-failed-under-a-policy.md) An export failed under a row policy
- [2164](2164-a-restore-forgot-a-serials-options.md) A restore forgot a serial's options
- [2165](2165-a-restored-table-refused-a-key.md) A restored table refused a second key
- [2166](2166-the-check-refused-values-of-enums.md) The check of a backup refused values of enums
- [2167](2167-the-tools-believed-any-server.md) The tools believed any server
- [2168](2168-a-dump-changed-the-meaning-of-stored-text.md) A dump changed the meaning of stored text
- [2169](2169-a-dump-lost-the-right-to-insert.md) A dump lost the right to insert
- [2170](2170-a-wide-table-could-not-be-restored.md) A wide table could not be restored
- [2171](2171-a-partition-lost-its-protection.md) A partition lost its protection
- [2172](2172-a-restore-gave-a-sequence-away.md) A restore gave a sequence away
- [2173](2173-the-check-refused-a-null-serial.md) The check of a backup refused a NULL in a serial column
- [2174](2174-a-restore-gave-back-a-revoked-privilege.md) A restore gave back a privilege that was revoked
- [2175](2175-a-restored-sequence-had-no-last-value.md) A restored sequence had no last value
- [2176](2176-a-restored-default-drew-from-a-namesake.md) A restored default drew from a namesake
- [2177](2177-a-broken-definition-stopped-backups.md) A broken definition stopped every backup
- [2178](2178-an-unfilled-view-became-an-empty-table.md) An unfilled materialized view became an empty table
- [2179](2179-an-odd-folder-stopped-a-restore.md) An odd folder stopped a restore
- [2180](2180-a-former-owner-could-still-hand-over.md) A former owner could still hand a table over
- [2181](2181-a-namesakes-grants-opened-a-revoked-view.md) A namesake's grants opened a revoked view
- [2182](2182-older-tools-could-not-parse-definitions.md) Older tools could not parse definitions
- [2183](2183-no-grant-allowed-setval-of-a-serial.md) No grant allowed the setval of a serial
- [2184](2184-gaps-in-the-row-security-of-partitions.md) Gaps in the row security of partitions
- [2200](2200-day-and-month-were-swapped.md) A load swapped day and month, and rounded the members of arrays
- [2201](2201-sampled-files-rounded-the-others.md) The sampled files of a query rounded the values of the others
- [2202](2202-a-folder-overrode-the-files-own-column.md) A folder's name overrode a file's own column
- [2203](2203-copy-passed-over-files-in-silence.md) COPY passed over files in silence
- [2204](2204-a-total-was-loaded-as-data.md) A row of totals was loaded as data
- [2205](2205-a-column-of-nulls-chose-the-type.md) A column of NULLs chose the type
- [2206](2206-looking-into-files-passed-the-budget.md) Statements that looked into their files passed the budget
- [2207](2207-zstandard-left-an-idle-node-full.md) Reading Zstandard left an idle node full
- [2208](2208-a-page-of-lz4-expanded-without-a-bound.md) A page of LZ4 could expand 255 times
- [2209](2209-long-values-together-got-53200.md) Long values that lay together got 53200 on an idle node
- [2210](2210-a-json-column-of-parquet-got-22p04.md) A JSON column of Parquet got 22P04
- [2211](2211-a-commit-through-a-full-node-failed.md) A commit through a node with a full disk failed
- [2212](2212-a-failed-export-passed-for-whole.md) A failed export left a part that passed for the whole
- [2213](2213-our-own-csv-needed-an-option.md) Our own CSV loaded back only with an option
- [2214](2214-a-load-missed-a-default-that-draws.md) A load stored NULL for a default that draws from its own table
- [2215](2215-a-row-of-units-was-loaded-as-data.md) A row of units was loaded as data
- [2216](2216-padded-arrays-took-a-copy-past-the-budget.md) Padded arrays took a COPY past the budget
- [2217](2217-a-copy-failed-when-its-nodes-disk-filled.md) A COPY failed when its node's disk filled
- [2218](2218-exports-to-a-stalled-store-ran-out-of-memory.md) Exports to a stalled store ran out of memory
- [2219](2219-a-canceled-export-left-its-file.md) A canceled export and a failed backup left files
- [2220](2220-skipping-totals-dropped-a-row-of-data.md) Skipping totals dropped a row of data
- [2221](2221-analyze-failed-through-a-full-node.md) ANALYZE of a replicated table failed through a full node
- [2250](2250-other-programs-starved-heavy-work.md) Other programs starved heavy work
- [2251](2251-inlined-rows-swelled-when-decoded.md) Inlined rows swelled when they were decoded
- [2252](2252-a-slow-log-held-up-a-stop.md) A slow log held up a stop
- [2253](2253-a-drain-waited-for-a-paused-derived-table.md) A drain waited for a paused derived table
- [2254](2254-a-sweep-failed-on-a-file-that-was-gone.md) A sweep failed on a file that was gone
- [2255](2255-slow-syncs-starved-proposals.md) Slow syncs starved proposals (mended in part)
- [2500](2500-syncs-outside-rafts-core.md) Slow syncs silenced the catalog
- [2602](2602-a-slow-voter-held-its-log-in-memory.md) A slow voter held its log in memory
- [2603](2603-an-election-took-six-syncs.md) An election took six syncs (mended in part)
- [2604](2604-a-link-was-convicted-twice-for-the-same-losses.md) A link was convicted twice for the same losses
- [2605](2605-a-seed-did-not-decide-the-order-of-failures.md) A seed did not decide the order of failures
- [2501](2501-a-test-raced-the-logs-cut.md) A test raced the cut of the log
- [2340](2340-a-cascade-followed-an-old-self-reference.md) A cascade followed an old self-reference
- [2341](2341-any-staged-binary-copy-passed-for-a-restore.md) Any staged binary COPY passed for a restore
- [2342](2342-three-statements-differed-from-postgresql.md) Three statements differed from PostgreSQL
- [2343](2343-rights-did-not-follow-a-moved-or-renamed-relation.md) Rights did not follow a moved or renamed relation
- [2344](2344-set-role-followed-a-namesake.md) SET ROLE followed a namesake
- [2345](2345-attach-lost-the-rows-that-a-policy-hid.md) ATTACH lost the rows that a policy hid
- [2346](2346-a-handover-opened-a-view.md) A handover opened a view
- [2347](2347-a-partition-lost-its-own-row-security.md) A partition lost its own row security
- [2348](2348-a-released-sequence-changed-its-rights-and-its-currval.md) A released sequence changed its rights and its currval
- [2349](2349-a-count-could-not-hold-every-setval.md) A count could not hold every setval
- [2350](2350-a-former-owner-read-a-dropped-table.md) A former owner read a dropped table
- [2351](2351-a-default-took-its-columns-collation.md) A default took its column's collation
- [2352](2352-a-views-constant-meant-the-readers-table.md) A view's constant meant the reader's table
- [2353](2353-a-policy-committed-beside-the-drop-of-its-role.md) A policy committed beside the drop of its role
- [2390](2390-an-empty-sample-chose-the-type.md) An empty sample chose a column's type
- [2391](2391-a-full-title-was-the-header.md) A title that filled every column was the header
- [2392](2392-a-total-without-a-label-was-data.md) A total without a label was data
- [2393](2393-unknown-units-were-data.md) A row of units with an unknown one was data
- [2394](2394-rounding-hid-a-row-from-the-totals.md) The slack for rounding hid a row from the totals
- [2395](2395-an-empty-list-chose-the-type.md) An empty list of Parquet chose the type
- [2396](2396-an-exports-null-could-not-be-read.md) An export's NULL could not be read back
- [2397](2397-a-cut-start-failed-an-upload.md) A cut answer failed the start of an upload
- [2398](2398-a-restore-forgot-the-order-of-keys-and-tables.md) A restore forgot the order of keys and of tables
- [2660](2660-a-first-row-of-values-was-the-header.md) A first row of values was taken for the header
- [2661](2661-advice-garbled-escaped-quotes.md) The advice for quotes with backslashes garbled them
- [2662](2662-a-month-was-read-as-648.md) A month of pandas was read as 648, and a wide decimal was refused
- [2663](2663-an-odd-header-or-key-in-s3.md) An odd header or key in S3 failed a read
- [2399](2399-a-locations-keys-lay-on-the-disks.md) A location's keys lay readable on the disks
- [2400](2400-zstandard-under-another-name.md) Zstandard under another name took no turn
- [2401](2401-only-heavy-queries-waited-for-memory.md) Only heavy queries waited for memory
- [2402](2402-a-dump-left-a-parent-without-its-heirs.md) A dump left a parent without the tables that inherit from it
- [2403](2403-dumps-of-altered-definitions.md) Dumps of altered definitions changed their meaning or did not load
- [2404](2404-a-broken-unfilled-view-became-a-table.md) A broken view that was never filled became an empty table
- [2440](2440-replicas-that-were-away-in-turn.md) Replicas that were away in turn were taken for an outage
- [2441](2441-a-drain-of-five-minutes.md) A drain of five minutes
- [2442](2442-a-node-without-descriptors-failed-its-clients.md) A node without file descriptors failed its own clients
- [2443](2443-a-disk-error-aborted-the-node.md) A disk error aborted the node
- [2444](2444-a-crowded-link-that-was-then-lost.md) A crowded link that was then lost
- [2300](2300-a-limit-took-a-later-side-of-a-union-all-first.md) A LIMIT took a later side of a UNION ALL first
- [2301](2301-a-limit-did-not-end-a-recursion-under-a-set-returning-select-list.md) A LIMIT did not end a recursion under a set-returning select list
- [2302](2302-a-correlated-recursion-ran-for-keys-that-nobody-asked-for.md) A correlated recursion ran for keys that nobody asked for
- [2303](2303-a-char-beyond-ascii-sorted-as-its-escape.md) A "char" beyond ASCII sorted as its escape
- [2304](2304-a-cast-int2vector-counted-from-one-after-a-subquery.md) A cast int2vector counted from one after a subquery
- [2720](2720-an-array-s-lower-bound-was-not-in-its-value.md) An array's lower bound was not in its value
- [2721](2721-a-name-lost-to-other-strings.md) A name lost to other strings, and `array_agg` lost its collation
- [2305](2305-very-large-and-very-small-quotients-could-not-leave-as-decimals.md) Very large and very small quotients could not leave as decimals
- [2306](2306-a-query-on-the-catalog-had-lost-its-limit-of-20-seconds.md) A query on the catalog had lost its limit of 20 seconds
- [2307](2307-psql-could-not-list-partitioned-tables-with-their-sizes.md) psql could not list partitioned tables with their sizes
- [2308](2308-an-array-did-not-equal-itself-in-a-file.md) An array did not equal itself in a file
- [2309](2309-an-uncorrelated-sample-was-drawn-for-each-outer-row.md) An uncorrelated sample was drawn for each outer row
- [2310](2310-a-correlated-limit-took-any-element-of-an-array.md) A correlated LIMIT took any element of an array
- [2311](2311-a-primary-key-beside-rollup-determined-no-column.md) A primary key beside ROLLUP determined no column
- [2312](2312-a-query-failed-because-its-rollup-was-out-of-reach.md) A query failed because its rollup was out of reach
- [2313](2313-another-tables-lost-file-dropped-a-sound-derived-table.md) Another table's lost file dropped a sound derived table
- [2314](2314-a-case-did-not-guard-a-views-expression.md) A CASE did not guard a view's expression
- [2315](2315-dbt-never-refreshed-a-materialized-view-that-had-an-index.md) dbt never refreshed a materialized view that had an index
- [2316](2316-the-test-of-rewrites-could-fail-by-chance.md) The test of rewrites could fail by chance
- [2680](2680-a-statement-was-cut-at-a-zero-byte.md) A statement was cut at a zero byte, and ran
- [2681](2681-a-view-was-counted-from-a-part-of-its-rows.md) A system view was counted from a part of its rows
- [2682](2682-explain-told-of-a-views-hidden-rows.md) EXPLAIN told of the rows that a view hides
- [2684](2684-a-key-was-cast-before-its-tables-filter.md) A join's key was cast before its table's own filter
- [2445](2445-a-long-copy-stayed-on-its-full-disk.md) A long COPY stayed on its own full disk (mended in part)
- [2446](2446-a-deposed-leader-still-erased-verdicts.md) A deposed leader still erased verdicts
- [2447](2447-a-short-stall-failed-a-commit.md) A stall of six seconds failed a commit
- [2448](2448-stalls-that-stay-open.md) Stalls that stay open
- [2480](2480-what-grows-under-small-commits.md) What grows under small commits (explained in part)
- [2481](2481-the-tests-that-had-been-eased.md) The tests that had been eased
- [2700](2700-a-prepared-statement-changed-its-meaning.md) A prepared statement changed its meaning
- [2701](2701-a-count-of-zero-meant-not-called.md) A count of zero meant "not called"
- [2702](2702-a-views-constant-followed-no-rename.md) A view's constant followed no rename
- [2703](2703-like-all-of-a-subquery.md) LIKE ALL of a subquery was a syntax error
- [2620](2620-a-test-waited-for-progress-that-never-showed.md) A test waited for progress that never showed
- [2621](2621-a-stage-was-passed-on-before-its-nodes-were-known.md) A stage was passed on before its nodes were known
- [2622](2622-the-check-starved-its-own-clusters.md) The check starved its own clusters
- [2623](2623-a-test-saw-heavy-threads-in-their-equal-turn.md) A test saw heavy threads in their equal turn
- [2640](2640-a-first-node-that-took-itself-for-the-cluster.md) A first node took itself for the whole cluster
- [2740](2740-a-cluster-without-a-secret-stored-keys-in-the-clear.md) A cluster without a secret stored a location's keys in the clear
- [2741](2741-a-partial-aggregation-left-no-room.md) A partial aggregation that reduced nothing left no room for the final one
- [2760](2760-a-rewrite-hid-later-rows-from-a-truncate.md) A rewrite hid later rows from a TRUNCATE
- [2761](2761-padding-raised-an-error-for-a-hidden-row.md) Padding raised an error for a hidden row
- [2780](2780-a-test-outran-a-kept-plan.md) A test outran a kept plan
- [2781](2781-two-tests-that-met-new-plans.md) Two tests that met new plans
- [2802](2802-a-drain-waited-for-a-table-that-could-not-be-refreshed.md) A drain waited for a derived table that could not be refreshed
- [2803](2803-a-statement-gave-up-on-nodes-that-were-back.md) A statement gave up on nodes that were back
- [2980](2980-a-range-went-to-a-dead-node.md) A range went to a dead node
- [2981](2981-batches-took-all-the-room-of-sessions.md) Batches took all the room of sessions
- [3103](3103-a-commit-went-into-the-reserve.md) A small commit went into a disk's reserve
- [2940](2940-a-defaults-constant-followed-no-rename.md) A default's constant followed no rename
- [2960](2960-a-long-value-told-of-a-hidden-row.md) A long value told of a hidden row
- [2961](2961-few-groups-were-added-row-by-row.md) Few groups were added row by row
- [3000](3000-two-tests-that-assumed-a-layout.md) Two tests that assumed a layout
- [3002](3002-a-voter-stood-in-for-the-only-other-replica.md) A voter stood in for the only other replica
- [3003](3003-an-old-voter-could-not-follow-a-recovery.md) An old voter could not follow a recovery
- [3004](3004-the-fuzzer-gave-way-to-the-other-tests.md) The fuzzer gave way to the other tests
- [3005](3005-a-dropped-table-kept-its-damage.md) A dropped table kept its damage
- [3006](3006-a-transaction-merged-its-files-too-late.md) A transaction merged its files too late
- [3085](3085-a-copy-on-a-filling-disk.md) A COPY failed when its own node's disk filled
- [3086](3086-the-name-of-an-orphaned-derived-table.md) The name of a derived table outlived its base table
- [3122](3122-a-dropped-table-stayed-its-owners.md) A dropped table stayed its owner's
- [3144](3144-a-line-of-json-took-the-node.md) A line of JSON took a node's memory
- [3145](3145-a-read-only-session-appended.md) A read-only session appended to an Iceberg table
- [3008](3008-a-subscription-rounded-its-keys.md) A subscription rounded its keys
- [3009](3009-truncations-grew-the-nodes.md) Truncations grew the nodes
- [3262](3262-a-flight-session-could-not-be-ended.md) An idle Flight session held up a drain, and could not be ended
- [3263](3263-a-full-disk-could-not-read-a-narrow-table.md) A full disk could not read a narrow table
- [3264](3264-an-unread-with-query-took-privileges.md) A WITH query that nothing read took privileges
- [3265](3265-a-limit-did-not-end-some-recursions.md) A LIMIT did not end a recursion under UNION ALL, or beside a volatile subquery
- [3203](3203-a-copy-named-a-later-line.md) A COPY named a later line than its first bad one
- [3284](3284-a-function-was-too-much-like-a-view.md) A function was too much like a view
- [3304](3304-a-backup-refused-infinite-times.md) A backup refused a table with an infinite time
- [3363](3363-an-open-transaction-kept-dropped-tables.md) An open transaction kept its role's dropped tables
- [3364](3364-a-flight-text-appended-before-its-error.md) A text over Flight appended before its error
- [3366](3366-a-probe-broke-the-copy-of-a-go-client.md) A probe broke the COPY of a Go client
- [3367](3367-a-lone-statement-got-two-policies.md) A lone statement got the rows of two policies at once
- [3369](3369-a-test-outlasted-its-fault.md) A test outlasted its fault

**0.10: History**
- [3403](3403-clones-copied-inlined-rows.md) Clones and past states copied inlined rows until the voters were full
- [3404](3404-a-drop-on-full-disks-stopped-the-cluster.md) A DROP on full disks, or a flood of wide tables, stopped the cluster
- [3405](3405-a-voters-file-never-shrank.md) A voter's file never shrank
- [3406](3406-one-clock-erased-history.md) One wrong clock erased history
- [3407](3407-as-of-gave-later-rows.md) AS OF gave the rows of a later moment
- [3408](3408-a-passing-shortage-erased-history.md) A passing shortage erased history
- [3409](3409-history-was-given-up-while-nodes-were-down.md) History was given up while its nodes were only down
- [3410](3410-a-kept-state-lost-its-files-in-a-split.md) A state that was still kept lost its files under a reader
- [3411](3411-a-small-tables-large-change-could-not-be-undone.md) A small table's large change could not be undone
- [3412](3412-as-of-a-parameter-had-todays-columns.md) AS OF a parameter had only today's columns
- [3413](3413-a-pack-that-was-put-back-was-not-found.md) A pack that was put back was not found
- [3414](3414-replacing-a-spare-stopped-the-catalog.md) Replacing a spare state stopped the catalog for good
- [3415](3415-streams-of-writes-used-up-the-room-of-drops.md) Streams of writes used up the room of dropped tables
- [3416](3416-clocks-that-were-set-back-together.md) Clocks that were set back together showed deleted rows

**0.10: Clones and UNDROP**
- [3451](3451-undrop-fell-back-to-an-older-table.md) UNDROP fell back to an older table
- [3452](3452-a-renamed-table-was-kept-under-its-old-name.md) A table that was renamed and dropped was kept under its old name
- [3453](3453-undrop-left-out-partitions-and-sequences.md) UNDROP left out partitions, owned sequences and foreign keys
- [3454](3454-undrop-failed-on-the-name-of-a-key.md) UNDROP failed on the name of a key
- [3455](3455-an-open-undrop-committed-an-outdated-table.md) An open UNDROP committed an outdated table
- [3456](3456-a-clone-got-rows-that-its-transaction-never-saw.md) A clone got rows that its transaction never saw
- [3457](3457-a-bookmark-missed-a-restored-or-swapped-table.md) A bookmark's reader missed the rows of a restored or a swapped table
- [3458](3458-attach-discarded-history.md) ATTACH discarded a table's history
- [3459](3459-purge-of-a-partition-kept-its-own-states.md) PURGE of a partition kept its own states
- [3460](3460-an-open-undrop-reported-lost-data.md) An open UNDROP reported lost data
- [3461](3461-a-split-copied-a-file-for-each-clone.md) A split copied a file for each clone that had other columns

**0.10: Subscriptions**
- [3500](3500-one-delete-under-a-root-emptied-the-table.md) One delete under a partitioned root emptied the table
- [3501](3501-updates-under-a-root-with-full-identity-were-dropped.md) Updates under a root with a full identity were dropped
- [3502](3502-one-change-hit-every-row-that-its-key-fitted.md) One change hit every row that its key fitted
- [3503](3503-a-refresh-took-a-renamed-table-for-copied.md) Tables were followed by name here and by oid there
- [3504](3504-a-refresh-without-a-copy-gave-up-a-first-copy.md) A refresh without a copy gave up a first copy
- [3505](3505-rows-that-the-source-changed-unsent-were-missed.md) Rows that the source changed without sending them were missed
- [3506](3506-a-restored-source-was-followed-again.md) A restored source was followed again once it had written enough
- [3507](3507-first-copies-passed-the-budget.md) First copies passed the budget
- [3508](3508-a-local-writer-starved-a-subscription.md) A light local writer starved a subscription
- [3509](3509-a-first-copy-never-ended-beside-truncate.md) A first copy never ended beside TRUNCATE
- [3510](3510-skip-could-not-pass-a-large-row.md) SKIP could not pass a large row
- [3511](3511-a-bad-row-during-a-refresh-was-not-named.md) A bad row during a refresh was not named
- [3512](3512-the-lag-was-zero-while-the-source-read-its-log.md) The lag was zero while the source worked off its log
- [3513](3513-a-canceled-creation-left-its-slot.md) A canceled CREATE SUBSCRIPTION left its slot
- [3514](3514-a-delete-took-a-row-with-other-trailing-spaces.md) A delete took a row with other trailing spaces
- [3515](3515-an-update-left-out-the-columns-that-the-source-had-kept.md) An update left out the columns that the source had kept
- [3516](3516-a-row-outlived-a-delete-in-the-round-of-its-insert.md) A row outlived a delete in the round of its insert
- [3517](3517-gaps-in-the-first-watch-of-the-source.md) Gaps in the first watch of the source

**0.10: Functions, transactions and newer SQL**
- [3550](3550-a-built-in-took-a-users-calls.md) A built-in function took the calls of a user's
- [3551](3551-a-body-was-matched-with-keys.md) A function's body was matched with keys, and its argument was not
- [3552](3552-case-did-not-guard-an-argument.md) CASE did not guard a function's argument
- [3553](3553-setof-forgot-its-table.md) SETOF forgot its table
- [3554](3554-volatile-functions.md) VOLATILE functions missed their statement's rows, or ran once
- [3555](3555-collations-of-calls-and-returned-rows.md) Calls and returned rows had the wrong collation
- [3556](3556-currval-after-a-write-in-with.md) currval after a write in WITH was the previous id
- [3557](3557-batched-upserts-called-on-old-rows.md) Upserts in a batch called a function on old rows
- [3558](3558-serializable-missed-definitions.md) SERIALIZABLE missed views, functions and the catalog
- [3559](3559-execute-used-two-transactions.md) EXECUTE computed its arguments in another transaction
- [3560](3560-for-update-at-the-start-of-a-pipeline.md) FOR UPDATE at the start of a pipeline checked nothing
- [3561](3561-for-update-ignored-rights.md) FOR UPDATE ignored rights, and could not precede LIMIT
- [3562](3562-a-restricted-role-had-no-primary-key.md) A restricted role could not group by a primary key
- [3563](3563-medians-and-quantiles.md) median cut sums, and lost infinities
- [3564](3564-new-words-were-aliases.md) ASOF and QUALIFY were read as aliases
- [3565](3565-infinite-times-and-guards.md) Two rewrites forgot infinite times
- [3566](3566-padded-values-were-one.md) A subquery took padded values for one
- [3567](3567-a-batch-hid-its-error.md) A batch hid a type error behind 25P02
- [3568](3568-temporary-views-of-other-sessions.md) Others' temporary views were copied, or overlooked
- [3569](3569-temporary-views-stayed.md) Temporary views outlasted DISCARD TEMP and a Flight client
- [3570](3570-a-view-outlived-a-detached-column.md) A view outlived a column of a detached partition
- [3571](3571-a-float-sum-with-exclude.md) A sum of floats with EXCLUDE had another last digit
- [3572](3572-an-unread-with-needed-rights.md) An unread recursive or nested WITH needed privileges

**0.10: Rights and the audit record**
- [3602](3602-a-cast-and-extract-told-of-hidden-rows.md) A cast and extract told of hidden rows
- [3603](3603-counters-told-of-hidden-rows.md) Counters told of hidden rows
- [3604](3604-part-and-a-partitions-bound-told-of-columns.md) PART and a partition's bound told of columns that were not granted
- [3605](3605-a-new-owner-opened-a-materialized-view.md) A new owner opened a materialized view
- [3606](3606-a-revoke-reached-open-transactions-late.md) A REVOKE reached open transactions late
- [3607](3607-a-temporary-view-kept-a-role.md) A temporary view kept a role from being dropped
- [3608](3608-the-audit-record-lacked-options-and-refusals.md) The audit record lacked options and refusals
- [3609](3609-the-audit-record-lost-confirmed-grants.md) The audit record silently lost confirmed grants
- [3610](3610-a-portal-read-as-a-later-role.md) A portal read as a later role
- [3611](3611-a-token-outlived-a-lockout.md) A token outlived its user's lockout
- [3612](3612-a-restore-kept-a-dropped-role.md) A restore kept a role that had been dropped
- [3613](3613-drop-owned-left-the-grants-on-locations.md) DROP OWNED left the grants on locations
- [3614](3614-a-definition-told-a-sequences-position.md) A definition told a sequence's position
- [3615](3615-an-admin-with-a-long-name-could-not-be-dropped.md) An admin with a long name could not be dropped
- [3616](3616-a-restricted-role-could-not-group-by-a-key.md) A restricted role could not group by a primary key
- [3617](3617-four-gaps-in-the-fixes-of-rights.md) Four gaps in the fixes of rights

**0.10: Lake tables, loads, backups and commits**
- [3650](3650-a-mostly-empty-column-could-not-be-read.md) A mostly empty column could be loaded but not read
- [3651](3651-long-lines-on-many-parsers-passed-the-budget.md) Long lines on many parsers passed the budget
- [3652](3652-the-list-of-kept-frames-could-not-spill.md) The list of kept frames could not spill
- [3653](3653-an-append-took-a-name-that-had-been-cleaned-up.md) An append to Iceberg took a name that had been cleaned up
- [3654](3654-a-folder-gave-a-dropped-tables-rows.md) An Iceberg folder gave a dropped table's rows
- [3655](3655-one-statement-read-two-snapshots-of-a-lake-table.md) One statement read two snapshots of a lake table
- [3656](3656-a-cut-manifest-list-lost-rows.md) A manifest list that was cut between blocks lost rows
- [3657](3657-what-a-log-said-oddly-was-taken-for-nothing.md) What a lake table's log said oddly was taken for nothing
- [3658](3658-a-partition-did-not-supply-a-structs-member.md) A partition did not supply a struct's member
- [3659](3659-an-append-converted-otherwise-than-insert.md) An append to Iceberg converted otherwise than INSERT
- [3660](3660-a-failed-pipeline-kept-its-appends.md) A failed pipeline kept its appends to Iceberg
- [3661](3661-an-append-made-a-table-inside-another-dataset.md) An append made a table inside another dataset in S3
- [3662](3662-bounds-crowded-out-a-wide-tables-files.md) Bounds crowded out a wide lake table's files
- [3663](3663-old-arrows-statistics-were-believed.md) Old Arrow's statistics of a dictionary were believed
- [3664](3664-nested-values-lost-their-parquet-types.md) Nested values lost their Parquet types
- [3665](3665-an-unknown-arrow-type-made-the-reader-panic.md) An unknown Arrow type made the reader panic
- [3666](3666-a-load-guessed-two-digit-years.md) A load guessed two-digit years
- [3667](3667-a-load-turned-the-sign-of-an-offset.md) A load turned the sign of an offset
- [3668](3668-points-between-thousands-were-decimals.md) Points between thousands were read as decimals
- [3669](3669-a-long-json-key-loaded-as-null.md) A long JSON key loaded as NULL
- [3670](3670-an-export-did-not-load-back.md) A CSV export did not load back
- [3671](3671-a-backup-left-out-views-of-pg-stat-activity.md) A backup left out views of pg_stat_activity
- [3672](3672-without-views-dropped-other-rights.md) --without-views dropped the rights of sequences and types
- [3673](3673-a-restore-doubled-the-names-of-parts.md) A restore doubled the names of keys and sequences
- [3674](3674-an-older-snapshot-passed-for-the-last.md) An older snapshot passed for the last
- [3675](3675-a-restore-dropped-the-rights-on-public.md) A restore dropped the rights on the schema public
- [3676](3676-a-restore-and-the-rights-of-schemas.md) A restore gave away a schema, or made it without its rights
- [3677](3677-ordinary-statements-stopped-every-backup.md) Ordinary statements stopped every backup
- [3678](3678-a-rewrite-looked-values-up-in-the-wrong-table.md) A rewrite looked values up in the wrong table
- [3679](3679-one-statement-listed-a-folder-twice.md) One statement listed a folder twice
- [3680](3680-a-stores-error-ruled-a-file-out.md) A store's error ruled a file out
- [3681](3681-an-append-of-a-dropped-user-committed.md) An append of a dropped user committed
- [3682](3682-an-ingest-made-text-of-json.md) An ingest made text of JSON
- [3683](3683-a-commit-took-effect-after-its-unknown-outcome.md) A commit took effect after its 40003
- [3684](3684-undrop-set-a-shared-sequence-back.md) UNDROP set a shared sequence back
- [3685](3685-undrop-was-refused-over-other-objects-names.md) UNDROP was refused over other objects' names
- [3686](3686-one-table-kept-public-open-after-a-restore.md) One table kept `public` open after a restore
- [3687](3687-points-between-thousands-in-two-more-files.md) Points between thousands, in two more files
- [3688](3688-a-change-of-rights-waited-too-long-for-a-hung-disk.md) A change of rights waited too long for a hung disk
- [3689](3689-a-new-leader-doubted-one-wrong-clock.md) A new leader doubted the time because of one wrong clock
- [3690](3690-a-read-waited-for-its-own-hung-voter.md) A read waited for its node's own hung voter

**0.10: Recovery, drains and upgrades**
- [3701](3701-a-recovery-undid-a-revoke.md) A recovery undid a REVOKE and repeated a sequence
- [3702](3702-shards-on-voters-alone.md) Seven to nine nodes, and a first write, kept shards on voters alone
- [3703](3703-a-recovery-beside-new-voters.md) A recovery went ahead beside voters that its copy did not list
- [3704](3704-a-bookmark-held-up-a-drain.md) A bookmark held up a drain for an hour
- [3705](3705-new-syntax-during-an-upgrade.md) An upgraded node used what the old ones lack
- [3706](3706-the-word-system-time-took-three-aliases.md) The word system_time took three aliases away
- [3707](3707-a-restored-view-gained-system-columns.md) A restored view of a system view gained columns

**0.10: Limits**
- [3751](3751-a-statement-ended-nodes-again-and-again.md) A statement ended nodes again and again
- [3752](3752-a-queued-query-lost-its-pin.md) A queued query lost its pin
- [3753](3753-a-write-in-with-blamed-a-node.md) A write in WITH blamed a node for a lack of room
- [3754](3754-a-groups-ticket-served-on-all-nodes.md) A replica group's ticket served on all nodes
- [3755](3755-a-move-failed-when-its-spill-space-was-taken.md) A move failed when its spill space was taken back
- [3756](3756-many-sessions-could-not-be-counted.md) Many sessions could not be counted
- [3757](3757-medians-took-cubic-time.md) Medians of many columns took cubic time
- [3758](3758-upserts-of-a-hot-key-starved.md) Upserts of one hot key starved
- [3759](3759-a-ready-replica-lacked-old-files.md) A ready replica lacked the files of older snapshots
- [3760](3760-a-long-query-never-heard-of-new-replicas.md) A long query never heard of new replicas
- [3761](3761-many-memberships-could-not-be-restored.md) Users with many memberships could not be restored
- [3762](3762-a-node-that-was-back-was-left-out.md) A node that was back was left out of a statement

**0.10: Tests of fixes**
- [3800](3800-a-guard-failed-for-dropped-rows.md) A computed guard failed for rows that the outer query drops
- [3801](3801-for-update-and-settings.md) FOR UPDATE conflicted with any definition after current_setting
- [3802](3802-a-copied-formula-met-a-namesake.md) A copied formula was bound to a newer function
- [3803](3803-serializable-missed-absent-names.md) SERIALIZABLE missed names that were absent
- [3804](3804-built-ins-still-took-calls.md) Built-in functions still took some calls of a user's
- [3805](3805-and-in-an-outer-joins-on.md) AND guarded nothing in the ON of an outer join
- [3850](3850-a-deposed-leaders-commit-ended-a-sound-voter.md) A deposed leader's commit index ended a sound voter
- [3851](3851-a-dead-connection-outlived-a-restart.md) A connection to a machine that had lost power outlived its restart
- [3852](3852-voters-that-only-the-log-named.md) Voters that only the log named were neither told nor asked

**0.10: Beside the work on speed**
- [4001](4001-own-writes-were-hidden-after-a-split.md) A transaction lost sight of its own writes after a split
- [4002](4002-a-test-of-the-voters-reserve-took-one-refusal-for-all.md) A test of the voters' reserve took one refusal for a lasting one
- [4052](4052-a-drain-rewrote-all-data.md) The drain of one machine in fifty rewrote all data
- [4093](4093-a-busy-node-was-taken-for-a-straggler.md) A busy node was taken for a straggler
- [4211](4211-a-healed-cut-kept-the-cluster-down.md) A cut that had healed kept the cluster from answering
- [4212](4212-the-catalog-was-blamed-for-lost-shards.md) A sound catalog was said to be out of reach
- [4213](4213-a-commit-waited-for-statistics-behind-a-cut.md) A commit waited for statistics behind a cut
- [4250](4250-copies-of-long-lines-still-passed-the-budget.md) COPYs of long lines still passed the budget
- [4251](4251-a-statement-that-ended-several-nodes-at-once.md) A statement that ended several nodes at once still ended dozens
- [4254](4254-kept-work-copied-rows-that-need-not-move.md) Kept work copied rows that need not move
- [4255](4255-a-write-with-returning-lost-its-spill-space.md) A write with RETURNING failed when its spill space was taken back

**0.10: Wrong answers that were left**
- [4292](4292-as-of-showed-a-commit-that-still-waited.md) AS OF showed a commit that was still waiting
- [4293](4293-a-function-named-like-a-cast.md) A function that was named like a cast lost its calls
- [4294](4294-serializable-missed-a-new-schema.md) SERIALIZABLE missed a schema of the search path
- [4295](4295-a-truncate-removed-rows-that-a-rewrite-took-in.md) A TRUNCATE removed the rows that a rewrite had taken in
- [4296](4296-lastval-of-the-wrong-sequence.md) lastval gave the value of another sequence
- [4297](4297-a-write-outlived-its-policy.md) An open write outlived its policy
- [4298](4298-a-held-back-sync.md) A Sync that was held back met old rights
- [4299](4299-a-token-on-a-node-that-lagged.md) A console's token outlived NOLOGIN on a node that lagged
- [4300](4300-truncates-and-partitions-that-a-subscription-missed.md) A subscription missed a TRUNCATE of all partitions, and a partition that came and went
- [4301](4301-an-unlogged-partition.md) A subscription missed the writes to an unlogged partition
- [4302](4302-twin-clusters-flushed-at-different-moments.md) A test's twin clusters flushed at different moments
- [4303](4303-as-of-doubted-a-followers-absence.md) AS OF doubted the time of a follower's absence
- [4304](4304-a-second-write-outlived-nobypassrls.md) A second write outlived NOBYPASSRLS
- [4305](4305-a-subscription-stopped-for-a-truncate-that-never-was.md) A subscription stopped for a TRUNCATE that never was
- [4306](4306-a-truncate-of-all-partitions-was-still-missed.md) A TRUNCATE of all partitions was still missed
- [4307](4307-a-partition-that-was-loaded-unlogged-was-missed.md) A partition that was loaded unlogged was missed
- [4308](4308-leftovers-of-substring-and-lastval.md) Leftovers of substring and lastval
