# A full node refused its clients' small writes

Inlining stops near a disk's reserve. That was asked at the commit, which then wrote the kept rows to files. But a commit can make files only on its own node, and that was the full one: 53100.
The test of a full coordinator ran with inlining off, and so missed it.

| option | |
|---|---|
| Send the kept rows to their owners at the commit | A second way to run a write, inside a commit that must not be dropped |
| Ignore the coordinator's disk, and ask only about those of the voters | Their reports take seconds, in which fast writes used up the reserve |
| **Ask before each statement** | The statement then has an ordinary plan, which goes around full nodes |

Rows that a transaction kept before the disk filled are still inlined. They are at most 256 KiB each, and the margin above the reserve is 64 MiB.
