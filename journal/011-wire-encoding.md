# How rows are encoded for the wire

**Problem.** Bytes on the wire are what Shardline is for, and frames come in all sizes: a 400-way shuffle of a small
input makes frames of ten rows, and a large one makes frames of 50,000. Entry 002 found that Arrow IPC costs 315 bytes
a message before any row.

## Options, measured
Columns of Larkspur at 2.76 GB, as joins would ship them. Each cell is **bytes a row (nanoseconds a row to encode)**;
the last column is our decoding time. Times are the best of three on a busy machine, and moved by up to half between
runs (one cell far more); sizes are exact. The program is `codec/trial.rs` in commit c2c5559.

- *IPC + zstd*: the Arrow IPC message without its schema, through zstd at level 1.
- *planes + zstd* and *pco*: our row order and our strings, with the numbers as byte planes through zstd (differences
  if sorted), or through the `pco` crate with its defaults.
- *ours*: rows sorted by the column that gains most; numbers bit packed or Rice coded, and given to `pco` when there
  are at least 256 and a sample promises 5%; strings by dictionary, or as lengths and zstd.

| rows of | frame | IPC + zstd | planes + zstd | pco | ours, unsorted | ours | decoding |
|---|---|---|---|---|---|---|---|
| a set of customer keys | 10 | 11.80 (2111) | 4.55 (1298) | 5.11 (962) | 2.97 (41) | 2.97 (42) | 55 |
| | 100 | 4.15 (417) | 2.20 (453) | 2.12 (831) | 2.31 (12) | 1.67 (52) | 10 |
| | 1000 | 3.00 (51) | 1.45 (92) | 1.27 (142) | 2.26 (17) | 1.20 (29) | 6 |
| | 50000 | 2.88 (6) | 0.47 (28) | 0.46 (44) | 2.25 (13) | 0.47 (34) | 5 |
| returns, 4 columns | 10 | 23.99 (2486) | 11.48 (5376) | 15.15 (3641) | 5.77 (137) | 5.77 (131) | 198 |
| | 100 | 8.52 (363) | 4.83 (794) | 4.87 (1220) | 3.73 (42) | 3.74 (143) | 35 |
| | 1000 | 6.57 (113) | 3.66 (166) | 3.57 (314) | 3.49 (108) | 3.50 (132) | 22 |
| | 50000 | 4.88 (93) | 3.41 (86) | 3.25 (122) | 3.27 (64) | 3.27 (84) | 17 |
| orders, 5 columns | 10 | 31.13 (2571) | 18.33 (5460) | 21.16 (3804) | 12.09 (253) | 12.09 (252) | 336 |
| | 100 | 14.08 (385) | 8.10 (912) | 7.25 (1412) | 6.78 (81) | 6.10 (202) | 62 |
| | 1000 | 12.28 (115) | 6.02 (220) | 5.44 (387) | 6.12 (116) | 5.39 (153) | 38 |
| | 50000 | 11.27 (90) | 5.86 (138) | 5.15 (203) | 5.97 (78) | 5.21 (165) | 41 |
| line items, 6 columns | 10 | 32.69 (3949) | 18.85 (8774) | 23.09 (5640) | 11.54 (324) | 11.54 (287) | 382 |
| | 100 | 14.23 (585) | 7.77 (1442) | 7.68 (2679) | 6.10 (160) | 6.09 (366) | 113 |
| | 1000 | 11.88 (224) | 5.47 (368) | 5.03 (725) | 5.21 (288) | 5.03 (327) | 69 |
| | 50000 | 9.68 (164) | 4.32 (248) | 3.90 (319) | 4.51 (235) | 3.90 (300) | 52 |
| partial sums by product | 10 | 21.54 (2980) | 11.48 (5078) | 13.72 (4466) | 6.85 (197) | 6.85 (196) | 247 |
| | 100 | 8.91 (418) | 6.07 (934) | 5.71 (1638) | 5.19 (60) | 4.67 (189) | 47 |
| | 1000 | 7.43 (124) | 4.56 (204) | 4.25 (438) | 5.00 (111) | 4.14 (130) | 30 |
| | 50000 | 6.56 (88) | 3.24 (104) | 2.97 (140) | 4.80 (90) | 2.97 (113) | 21 |
| customers, with 3 strings | 10 | 51.30 (3653) | 35.75 (3620) | 36.62 (3088) | 34.21 (1598) | 34.21 (1705) | 991 |
| | 100 | 27.43 (1212) | 16.60 (792) | 16.68 (1047) | 16.26 (385) | 16.26 (387) | 150 |
| | 1000 | 24.66 (219) | 12.74 (309) | 12.73 (354) | 12.66 (269) | 12.66 (554) | 162 |
| | 50000 | 23.37 (471) | 12.48 (1670) | 12.01 (396) | 12.01 (373) | 12.01 (339) | 102 |

## Choice
`pco` is the best on large frames and we use it there. On frames of ten rows of numbers it takes twice our bytes and
about twenty times as long, and those are most of the frames of a wide cluster, so bit packing and Rice coding (about
150 lines) stay beside it. Against IPC with zstd we send about half, and a sixth for a dense set of keys. Sorting is
worth the most where joins need it most, on keys and partial aggregates.

The price is CPU: on large frames we take up to twice as long as IPC with zstd, and five times on bare keys. For the
orders, 75 ns more a row saves 6 bytes, which take 1,900 ns at 25 Mbit/s and 48 ns at 1 Gbit/s. So on a fast network this
encoding loses a little time. A lighter mode was tried later, and not kept (entry 161).

Two settings were tried together on frames of 50,000 rows. `pco` at level 4 instead of 8 gave 1 to 5% more bytes on
numbers, for a gain in time that was within the noise. zstd at level 3 instead of 1 saved 3% on the customers. Neither
was taken. Not tried: FSST or a trained dictionary for short strings, which is where small frames are still poor.

## Wrong guesses
- The first test for "is `pco` worth running" counted values by their magnitude above the minimum. On line items it gave
  5.32 bytes a row where `pco` alone gave 3.90, and sorting made things worse (4.80 unsorted). Both that test and the
  judge of orders used figures that one far outlier spoils, such as the jump between two sorted runs. They now use
  ranges of equal frequency and a mean of logarithms, which gave 3.90.
- Sorting by the column that gains most *over its present order* picked a random 64-bit column over a nearly sorted key,
  and then saved nothing. A sort scrambles all other columns, so the key is now the column that gains most over *no* order.
