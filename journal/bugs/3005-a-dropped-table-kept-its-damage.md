# A dropped table kept its damage

**How it showed.** The tests that count files had been switched to clusters without [history](../3120-clones-and-past-states.md). A review asked which promises thereby lost their test under the defaults, so we ran all 375 with history on. Two failed.

- `a_lost_file_holds_up_no_move_and_no_split` drops a table that has lost a file, and the cluster then never became balanced. The past state still listed the lost file, and the leader looked for such states only every five minutes.
- `files_go_once_no_snapshot_sees_them_and_no_write_may_commit_them` waits for a dropped table's files to go, which by design now takes a day.

**Fix.** The leader looks within ten seconds after a drop or a truncation. The second test keeps history for one second, so it also shows that past states give their files back. All others run with the default.

**A promise has changed with that.** The files of dropped rows used to go within two minutes. Now they go with their past state, or when the disk needs the room. The changelog has the upgrade step.
