# A reader kept the admin from listing and canceling

**How it showed.** While a reader ran slow statements, an admin's query on `shardline.queries` got no answer on any node. Nor did anybody's heavy query, behind a reader's endless ones.

**Cause.** Tickets, session threads and the places for readers of the history all went by arrival. On a larger node there were also more short tickets than workers that may leave their pool.

**Fix.** The next ticket goes to the user who holds fewest. While one user holds all of a class, another gets one more. A full line refuses the user who has most in it.
An admin's short query on the history counts as a holder without waiting. The history has spare places for other users, and more workers may leave their pool than there are tickets.
Session threads are in [entry 569](569-a-reader-got-a-node-declared-lost.md). We did not take tickets away from heavy statements, which would throw their work away.

**Test.** `tests/hostile/fairness.rs`, and `a_user_with_every_ticket_and_a_full_line_keeps_nobody_else_waiting` in `catalog-voter/src/queue.rs`.

**Cost.** One statement more of each class may run than the memory was divided for, and so may spill more. A claim now names its user, which changes the format between nodes.
