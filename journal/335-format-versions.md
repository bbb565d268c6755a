# Format versions that nobody has to remember

**Problem.** An outside test added one function above `lower` in the list of functions, and restarted one node of three on that build.
`SELECT upper(s), count(*) ... GROUP BY 1` then gave `AB 19701, ab 10299` instead of `AB 30000`. A plan named a function by its position, and the
version in the handshake had been 1 through every change of every message. No file on a node's disk had a version at all. Messages and records are
in postcard, which has no field names or tags, so almost any change is misread instead of refused. Worse, a voter sets aside a database that it
cannot read, and the scrub replaces a segment that it cannot read.

A version that somebody has to remember to raise had already failed. So the question was what raises it.

## What notices a change
Only the last was built. The others were reasoned about.

| option | why not |
|---|---|
| a self-describing encoding, such as protobuf | Every field of every plan costs a tag, on 400 nodes. It lets a node skip a field that it should have obeyed, which is the bug in another form. |
| a hash of all source code in the handshake | It misses nothing, not even a change of meaning. But no fix of one line could then be rolled out node by node, and it says nothing about disks. |
| trace the types through serde (`serde-reflection`) | It needs a list of the outermost types, and of every enum. Dozens of the 160 types are outermost, since answers and records travel as bytes inside other messages, and nearly all are private. A new one that is not listed is silently not covered. |
| **parse the source with `syn`, and take every declaration that is serialized** | Chosen. A new type is covered because it exists. The price is that a rename raises a version needlessly, and that it cannot see which type a caller passes. |

Hand-written encoders have no declaration, so they are run on fixed rows of every type and shape, and their bytes are digested.

The version is the number of lines in a list of digests, which the build reads with `include_str!`. With a constant in the code, the tool that
refreshes the description would have had to check that somebody had raised it. Two branches that both raise 5 to 6 would also merge without a
conflict, and give one number to two formats. Two different lines at the end of a list do conflict.

There are five formats and not one, since they cost differently: a new `wire` version needs a stop of the cluster, a new `segment` version all of its
data written again. Where it is unclear whether a type is stored, it counts as stored.

## Naming a function

| option | bytes a call | |
|---|---|---|
| position | 1 or 2 | the bug |
| its name and parameters as text | about 20 | reasoned: compression hardly helps a name that occurs once |
| a number written beside each function | 1 or 2 | two branches pick the same one |
| **24 bits of a hash of its signature** | 3 | A collision stops the first query, and so every test. With 1,000 functions that happens to 3% of projects, once. With 16 bits, two hundred functions would collide one time in four. |

A node that gets an id which it lacks fails the query with 42883. So even a build whose author never ran the test gives no wrong answer that way.
With the outside test's function added above `lower` on one node of three, its query now gives `AB 30000` through either build, a call of the new function fails, and the test of formats fails.

## Refusing a node
The hello keeps its 19 bytes, and the version takes its old byte and seven spare bits. So the proof of the secret works between any two builds,
and 59cfdd3 is recognised as version 1. The first plan was to refuse before the proof. But strangers are never answered, and could then have filled the log.

A refused node does not stop. It cannot tell whether it or the other one is the odd one out, and in a cluster that is upgraded all at once, each node
meets old ones that are about to stop. To the rest of the system it is a node that is cut off, which is known to be safe.

## Refusing a directory
The identity file starts with the versions of the catalog *and* of segments, because it is read before anything else is opened. A check in each file alone
would come too late: redb reports a later version of its own format as corruption, and the node would have served until a scan met a segment.

A directory of 59cfdd3 is refused. Reading it would have meant keeping a second copy of the catalog's records, which are changing now, for a
version that was never released. Its backups are in version 1 of their format, and restore.
