# How a change names its row

## The problem

One delete on the source could empty a table here (bugs 3500 to 3502). The applier took the identity in the `Relation` message for a key that every change carries, and that is unique here.
A reading of pgoutput.c and proto.c showed that none of the three need hold:

- Under `publish_via_partition_root`, the old tuple is what the partition logged. The description, and the tuple's tag K or O, are the root's.
- Generated columns are left out of the description and of the tuples, also if they are in the key.
- Before a partition's first change the source describes the root and then the partition. Later changes do not say which partition they are from.

## The options

| option | verdict |
|---|---|
| Go by the tag, K or O | The first guess, and wrong: it is the root's |
| Refuse what PostgreSQL's subscriber refuses | It finds rows by its own key, so it needs one on every table. We have always followed tables without |
| Read the partitions' identities from the source's catalog | That is today's, and the stream may be a day behind |
| Collect the identities of the partitions that the stream has described, and choose by the values that the old tuple has | Chosen. A key's columns are never NULL, and a key tuple has NULL in all others. An update without an old tuple has kept what all the keys have in common |

For "at most one row":

| option | verdict |
|---|---|
| Compare the number of written rows with that of the changes | A change that misses its row, which is allowed, would hide one that hits two |
| A longer list of types that keep keys apart | It depends on the values: a text of digits is a fine `bigint` until '007' comes |
| Number the rows that each change has joined, as MERGE does, and fail at the second | Chosen. It is left out if a key of our table lies within the identity |

## The fold can hide a second row

Say that `id` is a key only within a partition. The source inserts 2 into one partition and deletes 2 from the other. The fold takes the delete for that of its own insert, and the count sees nothing.
So the source's catalog is asked whether a unique index lies within the identity. If none does, a change of a row that the fold has brought to that identity has the round written first. A stale "no" costs only time.
