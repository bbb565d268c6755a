# An empty string was slow to compare

**Problem.** The threads that parse had 27% of the samples of Night's load, and `memcmp` alone had 4.7%. The only comparison there is that of a field with the text for NULL, which in CSV is empty, and it is made only if the lengths are equal.

So the time went into comparing no bytes. An empty `String` points at address 1. With AVX-512, `memcmp` reads short inputs with a masked load, and a masked load from an unmapped page is known to take a slow path. We inferred that, and did not count those events.

| Share of the load's samples before | The change |
|---|---|
| 4.7%, `memcmp` | A plain loop, which does nothing for no bytes |
| 3.0%, checking a text for UTF-8 and then for zeros | One pass over words finds both for ASCII. Any other text takes the old way |
| 1.0%, UUIDs | A table for the digits, in place of a branch between digits and letters |

| Share of the samples of Night's load into three nodes, two runs each in turn | before | after |
|---|---|---|
| The threads that parse | 30.6%, 30.0 | 23.8, 24.6 |
| `memcmp` | 6.5, 6.3 | 0.7, 0.5 |
| Appending a text, with its checks | 5.8, 5.7 | 2.6, 2.6 |
| UUIDs | 1.0, 1.0 | 1.1, 1.0 |

By those shares the load takes 8% less. The machine was too busy for its core-seconds to show that: 6.1, 6.9 and 4.5 before, and 7.1, 5.7 and 5.3 after. **The table of digits gained nothing.**
