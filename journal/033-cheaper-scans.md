# Cheaper scans, and why they stay Parquet

**Problem.** Scans took a fifth to a quarter of the CPU of the mix's main queries, and the aim was half of that. Profiles are from 16 nodes with the data that
each of 400 has, on a machine with several times more work than cores, so shares say more than times. Of 21.5 points, decoding integers was 8 and reading pages 5.

## Decoding
Journal 030 left open whether a frame of reference, which Parquet lacks, is worth leaving Parquet for. One page of 8,192 integers, in the cache, into
32-bit values; ns a value, best of 3,000, in two runs. Widths of 4 and 18 bits gave the same to within 0.04.

| | | |
|---|---|---|
| differences, summed one by one in 64 bits | 0.74 | 0.83 |
| **differences, eight at a time with AVX2, in 32 bits** | 0.43 | 0.51 |
| the same code without the sums, which is what a frame of reference would cost | 0.29 | 0.33 |

The last was only this small program, not a format. It would save a third of what is now 7 points, and could skip rows that a filter has dropped. That is
not worth files that no other tool reads, so we stay. The vector code is one function and one `unsafe` call; other processors take the plain loop, and a test holds both to the same answers.

A page is now decoded to offsets above its least value, and only the rows that the filter kept are widened to their type, which for a decimal is 16 bytes.

**Wrong guess.** We expected decoding to fall to a third. It fell from 8.5 points to 7.2. On a node, unlike in the small program, the time goes into memory that is not in
the cache: the page coming from the kernel, and the fresh arrays being written. Using one buffer for all offsets took clearing it from 0.7 points to 0.2.

## Sieves
A join now lends its sieve to the scan under it, which tests the key first and widens the other columns only for rows that pass. Since the join tests them again, a sieve
that keeps over a third of a batch rests for 32 times as many rows. Journal 140 had reasoned that there was little to save, and that was nearly right.

CPU ms of all nodes, before and after both changes, taking turns on the same files. Each figure is the median of three runs, and the noise is about 15%.

| query | before | after |
|---|---|---|
| 1 | 542, 542, 589 | 502, 523, 443 |
| 4 | 251, 262, 278 | 220, 222, 197 |
| 6 | 185, 176, 218 | 177, 195, 133 |
| 10 | 321, 332, 259 | 278, 242, 220 |
| the mix by its weights, without query 22 | 287, 315, 303 | 283, 277, 248 |
| TPC-H at scale 1 on 4 nodes, geometric mean, one run | 165 | 141 |

**Scans were not halved.** These changes took about a quarter off their samples, and journal 032 about as much off those of queries that filter by date.

## Not built
| | Why not |
|---|---|
| Mapping files instead of reading them | Reading is now the largest part, 6 points. Half of it is the copy, whose wait for memory would move to the checksum. A file that shrank would end the node with SIGBUS. |
| Keeping files open | Opening is 0.6 points, and a missing file would go unnoticed. |
| Another codec, or smaller pages of text | zstd is about 2 points on 16 nodes, for dimensions and the last hundred rows. Neither grows with the cluster. |
