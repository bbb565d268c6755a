# The slowest step, and a reader's own queries

**Problem.** Tried in a browser, the console hid the steps that compute columns, and so the slowest step of a query that groups by `to_char`. After 500 statements of others, a reader saw 200 masked rows and none of their own.

## Which step is the slowest

| Measure | |
|---|---|
| When the step delivered its last row | Steps run as a pipeline, so the last step always wins. |
| Its CPU time on all nodes | A scan that takes 20 ms on each of 400 nodes would beat a sort that takes 2 s on one. |
| **Its CPU time on its busiest node** | That is what the query waits for. The profile has it from 10 ms on, and below that the mean stands in. |

The table of steps shows both CPU times. Neither counts waits, so a step that only waits for a slow link is not marked.

The picture shrank to 70% to fit a join of seven tables, which made its text 8 pixels high. It now stops at 90% and scrolls, and the table gives the overview.

## Whose queries

| Option | |
|---|---|
| Drop masked rows in the page | The node's limit of 200 rows would already have cut the reader's own. |
| `username = current_user` | Admins need another statement, and a new user with a dropped one's name would get masked rows. |
| **Ask only for rows whose text is not withheld** | The views already decide who may see what, and the nodes apply the condition before the limit. |

That alone leaves the list empty, because each node remembers only 256 KiB of statements. So a short list is filled from the history on disk.
Reading that costs every node a scan, so it rests 50 times as long as it took, and at least ten seconds. A quota of memory for each user was the alternative, but it would grow with the users.

## Cancel

A click was ignored without a word if the pointer had not moved onto the button, since the page can shift under a resting mouse. Scrolling now counts as pointing. In the remaining case the page asks, and quotes the query.
