# What a recovery must not undo

**Problem.** A recovery gives up the last half second ([3001](3001-the-catalog-outlives-its-voters.md)). For rows that is stated, and an operator can repair it. A `REVOKE` that comes undone is a leak, and a sequence that repeats gives two customers one number.

## Rights

| option | why not |
|---|---|
| Every commit waits for a standby | One more round trip and sync for each small write, against a disaster that most clusters never see |
| Only commits that change an owner, a grant or a policy wait | Those are parts of a table's definition. The leader would have to compare old and new, and a new kind of right would be forgotten |
| **Every change of an existing definition or of a role waits** | chosen |

The leader applies the commit, asks both standbys to fetch the log at once, and answers when the first has synced it. A repeated request waits again, so a change of leader opens no gap.

## Sequences

| option | why not |
|---|---|
| The recovery skips a large number | No number is sure, since one load can draw millions in the lost half second. A large one uses up an `integer` |
| Every draw waits | Each insert into a table with a serial column would pay |
| Each node remembers what a standby has | It does not see another node's `setval` to an earlier value |
| **The leader remembers, and the recovery skips what may be drawn beyond that** | chosen |

This is how PostgreSQL logs sequences ahead. The margin is a thirty-second of the count, and at most 4,096. So a sequence with ten values is never used up by a recovery, and a busy one waits once in 4,096 values. By that arithmetic, a new one waits about 300 times in its first 131,000 single draws. The latency was not measured.

## When no standby answers

To refuse the `REVOKE` would leave the right in place for certain, and to stop all serial inserts would make two ordinary nodes as vital as the majority. So the leader waits two seconds once, warns, and waits again only after a standby has fetched the log.

Not tried: appointing another standby as soon as both are down. That would also keep the copy young enough for its files to exist.

## Shards on voters alone

3001 turned its rule off below ten nodes, on the guess that the others would hold more than their share. **That was wrong for eight and nine.** Each of n nodes holds 3/n of the data, so the n - 5 others hold all of it from eight nodes on.

| nodes | share of a node without a vote | decision |
|---|---|---|
| 8 or more | as before | replicas are traded |
| 7 | a sixth more | taken, since placement tolerates a fifth anyway |
| 6 | twice as much, and every write goes through that one node | not taken |
| 5 | there is no such node | |

## Checked

Eight nodes of 0.9 were upgraded one by one beside a writer with a serial column. All 707 acknowledged rows were there, and no id was doubled. Then the five voters were destroyed. The recovered cluster had an older table whole, and its sequence went from 757 to 767.
