# Errands of a commit

**The problem.** A coordinator whose disk is full [could not commit](bugs/2211-a-commit-through-a-full-node-failed.md).

**Options.** Reading vectors into memory needs a second way to open segments, and a vector may be larger than a node's memory. Using the disk's reserve takes it from the catalog, and fails once others have filled that too. Neither was built. Instead the step is sent to another node, first to one that has room and holds the files. It runs the same code, so its files get as many copies as any.

**Cost.** One more request between nodes, which needs cluster version 4. Below that such a commit fails as before. Commits on sound disks send none.
