# Users, logins and the first admin

**Problem.** Three doors must agree on who may do what, on 400 nodes that each follow the catalog at their own pace, and with no new
round trip for a query. The options in this entry were reasoned about; only the chosen ones were built.

## Where rights are checked
A session keeps who it is, never what it may do. Each statement looks its user up in the node's latest catalog, right after it has taken
its snapshot, and again before its commit. The snapshot's call has just brought that catalog up to date, so a DROP USER that was
acknowledged counts on every node, for free. Checking the statement's own snapshot instead would have let a dropped user go on for as
long as one transaction stays open. A user has a random id, so that a new user of the same name does not revive the old sessions.

## How fresh a login must be
| option | fails when |
|---|---|
| go by the node's own catalog | a user made on one node is refused on the next, for a moment |
| ask the leader for each login | strangers can load the leader, and a node that is cut off can tell its clients nothing |
| **ask the leader, one call at a time for all who wait, for at most a second** | an old password gets in on a node that is cut off |

Such a login is marked, and is void as soon as the node hears of another verifier. It could not have taken a snapshot before that.
A second proved too short: see [entry 183](183-late-and-wrong-errors.md).

## SCRAM
pgwire has a server side of SCRAM, which we meant to use. It wants the *salted password*, which is enough to log in with, and it compares
proofs with `==`. So the exchange is ours, about 150 lines over `ring`'s HMAC and PBKDF2, with RFC 7677's example as its test. The node
does no PBKDF2 for a SCRAM login. Flight and the console are given the password itself, so they hash one at a time, off the query
threads. An unknown name gets a salt that follows from the name and the cluster's id, and the same steps as any other.

## The first admin, and a lost password
| option | against it |
|---|---|
| trust clients on loopback | every account on the machine, and every proxy on it, is an admin |
| a password file for `--init` | it does nothing for a lost password |
| a flag at a restart that resets it | a restart, and the flag stays in the unit file |
| **`shardline admin`, over the port for nodes, with the cluster's secret** | nothing new: its holder could do anything already |

One command serves both, and the launcher uses it too. Until it has run, a cluster with a secret lets nobody in.
