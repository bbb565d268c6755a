# Errors that were wrong, or late

Five small cases in which no row was wrong, but a client was told something untrue, or told too late. Options that have no
figures were only reasoned about.

## "Wrong password", for the right one
The independent check saw a healthy node refuse a new user three times. All three records show the same wait, 1.01 s.
That was the login's wait for the leader. After it, the node went by the users that it last knew. But the failure of *another* node can cost 5 s.

| Option | |
|---|---|
| Answer at once, and ask the leader only before refusing | SCRAM sends the salt first, and a new password has a new salt. An exchange cannot begin again. |
| Wait longer only for a name that is unknown | It misses a new password, and the wait tells strangers which names exist. |
| Admit nobody without the leader | A node that is cut off could not even tell its clients why. |
| **Wait 7 s, and then call no password wrong** | Chosen. One that the node does not know gets 58000. |

Once a login has waited in vain, the next wait only a second. Strangers still cost the leader one call at a time from each node. Reading
for what else they could do, we found that every pin counted as a statement that no slow node had held up, so a flood of logins would
have kept a slow node in use. Only statements count now.

## An error after 32.8 s
We suspected the retries. The log showed that they took their usual 17 s, after 15 s in the queue behind a statement that was
using its slot for the same retries. So the wait had no bound: each batch of statements found out for itself.

| Option | |
|---|---|
| Less patience | It only moves the length of queue at which the promise breaks. |
| Give the slot back between attempts | An attempt on a silent node still holds it for 3.5 s, for each statement in turn. |
| **Those in the queue ask the leader, and their wait counts against their patience** | Chosen. From the eighth second, every four, and two answers in a row must show a shard without a copy. |

In the simulation, 100 statements are sent within 10 s of the loss of all copies of a shard. Over four seeds, the last error took 39 to 54 s
before, and 17 to 25 s now. The first figures include the query that makes a COPY's rows. The price: in a long queue, a lookup that would not
have needed the lost shard fails too.

## 57P01 for a COMMIT that had succeeded
Found by reading. In the extended protocol a driver sends Execute and Sync, and a grace that ended between the two closed the
connection with an error. The node now reads one more message first. If that never comes, the connection is closed without a word,
which means that the outcome is unknown.

## A full disk that lacks a segment
A query does without two full disks at most, since a third means that it spills too much. But disks fill together, and full ones miss
writes. A failed fetch was relabelled as an I/O error to get round that limit, which hid the cause from the client. Now the error
keeps its 53100 and says that a copy is at fault, and such nodes do not count towards the two.

## A claim before a deaf leader
Seeds 31, 41 and 49 of the node that cannot hear (entry 131) pass. Of 128 seeds, one did not: in seed 89 a statement waited 8.0 s. Its
claim for a slot was before the old leader, whose chatter kept the connection alive for 4 s after the election. A claim now
moves as soon as its node knows of another leader, and that seed's longest wait is 4.2 s. All of 192 seeds then passed.
