# Stalls that stay open

These known issues had no test. Each now has one that is expected to fail. No fix was built for any of them: the last column is reasoning, and no attempt.

| issue | test | what it shows | why it stays |
|---|---|---|---|
| New replicas after a split ([941](941-files-of-older-snapshots.md)) | `an_open_transaction_reads_replicas_that_were_made_after_a_split` | 58000, once the three old replicas of a shard have been replaced in turn. A new transaction is right | A node follows only the manifests of shards that it has or had. The feed would have to send it the parent's, and the sweep to keep those files. A mistake there deletes needed files |
| Files that no snapshot sees | `an_open_transaction_keeps_no_file_that_it_cannot_see` | A table that was made and dropped during a transaction keeps its files until that ends | Leases and the command `Collect` know one oldest version. Ranges need a new command, and a list of all pins |
| A sixth unwell node ([1040](../1040-a-verdict-is-advice.md)) | `a_sixth_node_that_turns_unwell_under_a_long_statement_is_left` | The statement stays on it until it has stopped | Without a bound, an overload of 400 nodes could restart a long statement 400 times |
| A commit that copies when most disks hang ([1042](1042-a-commit-waited-twice.md)) | `a_commit_that_has_long_been_copying_when_most_disks_hang_gets_its_error_in_time` | After 14 seconds of copying, its error comes at 34 to 35 | It was working until the hang. To count from its sending would fail slow commits that meet a short stall |
| A failure domain that is cut off | `commits_wait_no_longer_for_a_failure_domain_than_for_a_node` | Nothing yet: on idle nodes the longest wait was 3.8 seconds, in four seeds | The 12 seconds were seen only on a busy machine, and their cause is not known |

The wait for a third copy was read again. The argument of [832](832-the-wait-for-a-third-copy.md) stands: a shorter wait costs the copy or the write.
