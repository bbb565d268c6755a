# A commit went on looking for files that were gone

**How it showed.** All holders of an open write came back on old disks. Its COMMIT got 40001 only after 22 to 47 seconds.

**Cause.** By reading. Each of eight rounds asked every replica, and then stand-ins, to fetch a file that no node had. And if two holders were still listed, the commit was accepted although it had heard that.

**Fix.** The first replica to report that no node has a sound file fails the commit. The search for stand-ins also ends once all holders are out of reach.

**Test.** `a_commit_fails_at_once_when_it_finds_that_no_holder_has_its_file_any_more`, in `shards`.

**Cost.** A call to the leader every 200 ms while a commit looks for a stand-in.
