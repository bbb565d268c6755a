# Link-time optimisation gains too little

**Problem.** There is no release profile, and profiles show small calls between crates, such as Arrow's for each key of a sort.

Four builds ran at once on 32 EPYC threads, so their CPU says more than their waits. Queries were then timed on the quiet machine, in three runs. Figures are CPU ms, as geometric means.

| | build: CPU s, wait s | test binaries | Larkspur, 16 nodes of 128 MiB | TPC-H, 32 threads | 30 queries of TPC-DS |
|---|---|---|---|---|---|
| Cargo's default | 3,582, 401 | 219 s more | 168 to 174 | 1,210 to 1,330 | 401 to 444 |
| thin | 3,910, 476 | stopped unfinished after 275 s | 164 to 179 | 1,221 to 1,286 | 399 to 421 |
| fat, with one unit of code | stopped unfinished after 780 s | | not measured | | |

Thin is within the noise, so **the default stays**. The hot loops are generic, and so are compiled in the crate that calls them anyway. We had guessed 5 to 10%.

## The allocator

jemalloc has about 7% of the samples, on small nodes and large. Letting the threads' caches hold a batch's buffers, up to 128 or 256 KiB, left that between 6.7 and 7.6%.
So did collecting those caches less often. Only a quarter of it is for large blocks. Nothing was changed.
