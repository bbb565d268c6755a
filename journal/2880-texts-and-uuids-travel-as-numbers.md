# Texts and UUIDs travel as numbers

**Problem.** On Night, a shuffle took 250 to 660 ns a row, and more than half of the CPU of the heavy queries. A profile of five of those had zstd at a sixth of the samples, and single calls of `memmove` and `memcmp` at another seventh.
Each key was copied three times, hashed for a dictionary that was then given up, and compressed. No frame could be sorted by a text or a UUID, and a UUID that repeated was sent in full each time.

## Options

| Option | Verdict |
|---|---|
| Send a hash in place of the key | Not built. A collision would be a wrong answer. Hashes stay what they were: a way to drop rows. |
| Let the planner turn such a column into an integer at its scan | Not built. It needs a pattern from statistics and a new attempt when a row breaks it, and the integer hashes to another shard than the text. |
| A faster general codec, such as LZ4 | Not built. It has no entropy coding, so hexadecimal digits would take twice the bytes. |
| **Find each position's alphabet in each frame, and send the text as a number** | Chosen. It is exact, needs no statistics, and the number goes through the codec of integers, so frames can be sorted by it. |

The texts are cut into slices of four positions, so finding the alphabets, encoding and decoding are loops over vectors of rows. A pattern is used if it takes less than 4.5 bits for each byte. Words take more, and stay with zstd.
UUIDs now have dictionaries too. A column that did not repeat in one frame is not hashed in the frames that follow it. All of this waits for cluster version 7.

## Figures

Night at 1.5 GB, on 16 nodes of one thread and 256 MiB. This build has all changes of 2880 to 2883. The machine was several times overloaded, so CPU times are about half again those of a quiet one. The builds took turns, three times.

| | CPU, s: before | after | MB: before | after |
|---|---|---|---|---|
| The 16 queries, round 1 | 21.6 | 16.6 | 314 | 246 |
| round 2 | 25.0 | 13.0 | 314 | 246 |
| round 3 | 18.8 | 13.3 | 314 | 246 |
| A join of 5.1 and 1.3 million rows by a code of 17 characters | 2.13-2.87 | 1.56-2.00 | 40.7 | 24.4 |
| A grouping by that code | 2.58-2.82 | 2.03-2.32 | 35.0 | 28.9 |
| Two windows by a UUID that repeats | 4.19-5.17 | 3.02-3.41 | 115 | 56 |
| n07, a join by UUIDs that hardly repeat | 0.58-0.81 | 0.51-0.67 | 27.8 | 25.3 |
| n01, whose keys repeat | 0.37-0.47 | 0.31-0.36 | 4.3 | 4.4 |

The geometric means of the 16 queries' CPU ratios were 0.88, 0.59 and 0.78. By itself, the shuffle of n10 went from 2.0 to 1.2 s, in single runs.

**The aims were missed.** The queries took 0.95 of DuckDB's CPU before, which these ratios would make 0.6 to 0.8 and not a half. They move 78% of their bytes, and not a third.
No codec can reach that: n02 and n10 are 154 of the 246 MB, and each of their rows carries a random id of 56 bits only to break ties. Sending that id only for rows that tie might nearly halve them.

## Wrong guesses

- With zstd gone, `pco` was 7% of the samples, for the codes of dictionaries. It now runs on keys only if it promises 1.5 bits a value, and at level 3 instead of 8. The level costs 3% of the bytes of n02 and n10,
  and apparently a fifth in the join above, which moved 19.8 MB at level 8. What it saves was not measured alone.
- Copying either 32 or 64 bytes of a text was meant to avoid a call. The profile still showed `memmove` there, presumably since the compiler made one call of both copies. Now 32 are always copied, and the rest apart.
