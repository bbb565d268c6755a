# An empty string was slow to compare

**Problem.** The threads that parse had 27% of the samples of Night's load, and `memcmp` alone had 4.7%. The only comparison there is that of a field with the text for NULL, which in CSV is empty, and it is made only if the lengths are equal.

So the time went into comparing no bytes. An empty `String` points at address 1. With AVX-512, `memcmp` reads short inputs with a masked load, and a masked load from an unmapped page is known to take a slow path. We inferred that, and did not count those events.

| Share of the load's samples before | The change |
|---|---|
| 4.7%, `memcmp` | A plain loop, which does nothing for no bytes |
| 3.0%, checking a text for UTF-8 and then for zeros | One pass over words finds both for ASCII. Any other text takes the old way |
| 1.0%, UUIDs | A table for the digits, in place of a branch between digits and letters |

[3201](3201-what-merges-and-copies-of-files-cost.md) has the loads' figures.
