# A lapsed lease still passed for lost data

**How it showed.** [860](860-a-late-commit-said-that-data-was-lost.md) left one case open, and a test now showed it: a commit whose files had been collected, and which could not reach the catalog, failed with XX001.

**Cause.** There were two. Commits and statements kept XX001 unless the catalog *said* that a lease had run out. And they asked with the sweep's request, which a leader answers without asking its majority.
Stale is safe for the sweep, but a deposed leader thus vouched for leases that its successor had ended.

**Fix.** XX001 now needs the word of a leader that a majority has just confirmed (`Request::CheckLeases`). Without an answer the error is 58000.

**Tests.** `a_commit_whose_files_were_collected_claims_no_loss_although_it_cannot_ask_the_catalog` and `a_leader_without_its_majority_vouches_for_no_lease` in `shards`. Both failed before.

**Cost.** One round of Raft's heartbeats before each XX001. Data that is really lost gives 58000 for as long as the catalog is out of reach.
