# Arenas and huge pages

**Problem.** The allocator's settings were those of a node of 128 MiB: two arenas, and no huge pages. A node of 16 threads shared those two, and gave every block of 8 MiB or more back to the kernel at once.

## Large nodes

jemalloc reads its options before `main`, when the budget is not known. So a node of 1 GiB or more makes further arenas, one for each thread and at most one for each 128 MiB, and binds its workers to them (`shardline/src/arenas.rs`).

Larkspur at 6 GB on two nodes of 16 threads and 32 GiB. Core-seconds a query, as medians of three on a quiet machine.

| | geometric mean | weighted mix | page faults a node |
|---|---|---|---|
| two shared arenas | 0.246 (0.242 to 0.259) | 0.370 | 123 |
| an arena for each worker | 0.231 (0.224 to 0.240) | 0.295 | 1,070 |
| **and their first pages huge** | 0.222 (0.202 to 0.224) | 0.280 | 190 |

Huge pages for the whole heap were not built. The kernel makes such a page resident whole, and joins small ones in the background, while jemalloc believes that it has given most of it back. No purge reaches that rest, so it could grow past the budget.
Now only a sixteenth of the budget can be huge.

## Small nodes: nothing helped

A small stage's profile is flat and looks like misses of the caches and the TLB, which are dear in a virtual machine. So we tried these.

| | measured | kept |
|---|---|---|
| The program's code in huge pages of the page cache, by `MADV_COLLAPSE` (in ef00cfcf) | One run on 400 nodes of a busy Xeon gained 17%. Three on 16 nodes there gave anything from 14% less to 7% more. Three on 400 nodes of a quiet EPYC gave 1.76 core-seconds against 1.77; we did not check that its kernel granted the pages | no |
| 8 MiB of the workers' heap in huge pages | 1.80 against 1.76, on the EPYC | no |
| Larger thread caches, collected a sixteenth as often | jemalloc's share of the mix stayed at 6% | no |

**Wrong guess.** That the TLB was the main cost. We believed the first run, which was probably noise. Huge code also made `top` show 170 MB for a node of 128 MiB.
