# Why clients' work does not run in a child process

**Question.** The budget rests on checks in our own code. `pg_catalog` runs in a child process that the kernel bounds. Should all statements?

| Option | |
|---|---|
| One child for all statements, under `RLIMIT_DATA` | The limit counts mapped memory, and not resident: stacks and spare capacity would take most of 64 MiB. An allocation that fails ends the process, and with it every user's statements, sessions and open transactions. One client could do that again and again. |
| The same under a control group | It bounds the right figure, but a node is not always allowed to make one. The kernel again kills all statements for one. |
| A child for each statement | Only the guilty one dies. But the limits must add up to the budget, which ends fair sharing, and each needs the catalog's copy, the caches and the connections to hundreds of nodes, or a copy of every batch through the parent. |
| **One process, with a ceiling in the allocator** | A statement that needs too much gets 53200, and the others go on. |

None of the children would bound the parent, where the catalog, the transport, statistics and what clients hold would stay. Several breaches were there.

**Choice.** We keep one process. This is reasoned: we built none of the others.

**What that leaves.** The budget holds if no step between two checks is longer than the 12% above the ceiling, and if the node's own work is bounded. The lint of [entry 597](597-one-way-to-spawn.md), the trace of long steps and the hostile fuzzer look for exceptions, and do not prove that there are none. Entries 601 to 603 were such exceptions.
An operator who needs the kernel's word can put a control group's limit on the node, with some room above `--memory`. A node that is killed then costs time, and no answer.
