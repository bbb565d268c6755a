# Where the work on speed stands

[4000](4000-where-the-time-goes-beside-other-work.md) has the figures, and what stands in the way of each aim. [3900](3900-where-the-bugs-of-0-10-stand.md) has the older bugs that are open. This entry lists what the changes for speed leave to be checked.

## Independent tests

| Of | Finds |
|---|---|
| the fixes to `AS OF`, subscriptions and row policies | 6, of which 2 were new. Their own fixes, bugs 4303 to 4308, have had no such test |
| long commits | 2 wrong answers with [one cause](bugs/4001-own-writes-were-hidden-after-a-split.md). Both cases hold now |
| waves of moves, heirs and relief, with 44,600 recorded requests and three rolling upgrades | None. It lasted a quarter of an hour |

**Not attacked at all:** the throttle, the turns of long lines, the attempts as a function, nodes taken back between waves, the counting of crashes, the recovery from a large cut, loads in both queues, and the leader's larger budget for proposals.
Of long commits: `AS OF`, commits over 1 MiB, cuts, bookmarks, an upgrade, and kills during a flush. Loads and the recovery from a cut have no new scene in the check under faults.

## Tests that changed

| Test | Review |
|---|---|
| The attempts across a large cut | It was weakened after a failure. The bound is back, as an expected failure |
| The hot-shard codes of 0.9, and `rights::twins` | Found weaker, and tightened since. Not reviewed again |
| A connection that carried only one-way messages | Deleted with its mechanism. In the test that remains, no ping draws a reset |
| [The voters' reserve](bugs/4002-a-test-of-the-voters-reserve-took-one-refusal-for-all.md) | Changed after a failure whose cause is known only from reading. **Not reviewed** |
| The new tests of the throttle and of even placement | Their authors loosened bounds to what the code reaches. **Not reviewed** |
| P125, the time until inlined rows are in files | The promise is weaker from 32 nodes on: five minutes. No test checks that time, and a restart begins it again |

## Leads

- A wiped node took over 120 s to be filled again once, under load on a crowded machine. A pair of runs gave 97 s, against 71 before. Copies now give way.
- A drain after five growths with kills had not ended after 80 s.
- After a restart that follows a split or merges, nodes log "a segment is missing or damaged" without any fault of a disk. Answers were right. The code before these changes does it too.
- "No standby answers" is logged during large loads, and the leader can give up as too slow there.
- The cutting of a split, merges and the disk do not give way to queries. A real split still holds up joins for over ten seconds.
- Two errors are still told by their text: an unreachable node, and a decimal that does not fit.
