# Keys that repeat now and then

**Problem.** A frame had a dictionary only if at most half of its values differed. In a shuffle by a foreign key, 70 to 90% do. Each repeat then took all 14 bytes of a UUID, although the sort had put it right behind its twin.

| Option | Verdict |
|---|---|
| Raise the limit for wide values | Not built. Every row would be hashed, and the words would lose the 11 bits that sorting saves |
| **Look for equal neighbours after the sort** | Chosen. It compares the lanes with vectors, and writes the first row of each run as a word of an ordinary dictionary |

The words are in order, and the codes take one bit each. Every node of cluster version 7 reads such a frame. Among columns that gain alike from a sort, the shuffle's key is now preferred.

| MB, with the same plan | before | after |
|---|---|---|
| 3 million events by their session, six to each | 51.8 | 46.5 |
| 891,000 bookings by their member, in a whole query | 17.0 | 13.9 |
| 1.2 million payments by their booking, in a whole query | 16.6 | 16.1 |
| Night's 16 queries | 164.2 | 163.6 |

Night's largest shuffles did not shrink at all. We did not find out why: their key has only 44 bits, and their frames may be sorted by another column. The CPU of this change was not measured alone.
