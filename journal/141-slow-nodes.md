# A node that is merely slow

**Problem.** Every wide query waits for the slowest node, and a node that answers pings is never taken for dead.

| option | why not, or why |
|---|---|
| run a second attempt beside a late one | doubles work and memory just when an overloaded cluster makes everything late (reasoned) |
| each coordinator learns by itself | with 300 coordinators nearly every query would pay for the lesson (reasoned) |
| **parents in the tree name late children, and the leader tells later statements** | no message unless somebody was late; the first three queries still wait |

Late is three times the median of a parent's children, and 400 ms beyond it. A slow node rests for a minute, doubling up to 16.

**What failed.** At first any three complaints, each within a minute of the last, made a node rest (c36c354). On 400 nodes of a crowded
machine, with no node slower than another, that gave 45 rests in 150 s. A truly slow node is late for most statements, and noise falls on a
different node each time. So now every statement takes a quarter of a complaint away (b72274d). A run of 100 s then had one rest, though it
also had no split to disturb it. On a quiet machine there were one in 310 s, and four in 420 s with loads, moves and faults.

Only a node that is stopped for a second at a time has been tested, not a slow link.
