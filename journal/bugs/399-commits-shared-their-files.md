# All commits compared their deletions under one allowance of files

**How it showed.** By reading.

**Cause.** When file descriptors are scarce, an account may open eight files. The checks of all commits on a node used the node's one account, so reads that hung in some could fail all others with 53000.

**Fix.** Each check has an account of its own.

**Test.** `a_commit_compares_its_deletions_although_others_hold_many_files`, in `shards`.

**Cost.** None.
