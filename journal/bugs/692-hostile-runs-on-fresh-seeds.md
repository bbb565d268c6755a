# Hostile runs on fresh seeds

The build 20e9792 was attacked for 50 minutes at each size, on a machine with a load of up to 350 on 32 cores.

| memory | attacks | highest peak | slowest stop | breaches |
|---|---|---|---|---|
| 128 MiB | 1,370 | 114 MiB | 0.77 s | 0 |
| 64 MiB | 1,346 | 59 MiB | 1.30 s | 2 |

**Seed 2658240616.** 300 clients sent a join in 268 pairs of parentheses, with a timeout of half a second. The node worked on for 1.3 s, and did so again when the seed was repeated.
By reading: a text of up to 1 KiB is parsed however late it is, since it may be a `ROLLBACK` (`session/src/arrival.rs`). That is meant to take microseconds, but the parser tries each
level of such a nest twice over. [Entry 693](693-short-nested-texts-were-parsed-after-their-timeout.md) has the fix.

**Seed 2658239973.** After 16 clients' COPYs into a wide table, one node was found unwell because its threads for files were stuck. The same seeds held when they were repeated.
The cause is not known. Compilers were writing to the same disk.
