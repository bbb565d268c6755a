# Vector instructions chosen at run time, and one bit packer

**Problem.** One binary must run on any x86-64, so the compiler used only SSE2, which cannot compare or multiply 64 bits. One loop had AVX2 by hand. Storage used the crate `bitpacking`, and the wire had a packer of its own.

| option | |
|---|---|
| Two builds, and a launcher that chooses | It doubles the build and the download, and most loops have a bounds check or a call that keeps vectors out anyway. |
| Intrinsics for every loop | Three versions of each to keep right. |
| **A few loops that take a closure, compiled for three levels** | Chosen: the crate `vectors`. Only unpacking and expanding, which no compiler finds, have intrinsics. |

[1340](1340-the-cpu-of-a-row.md) has each loop's time at each level. Tests run all three against plain loops. AVX-512 is used only with VBMI, since the processors before it lower their clocks.

| change | gain by itself |
|---|---|
| NULLs get their rows by an expanding load | They were 11% of a sample of TPC-DS, whose keys all have NULLs. The loop takes 0.3 ns a row |
| 32-bit columns are summed straight into their arrays | One pass of 0.2 ns less, and one for each further condition on the column |
| Sums of differences, 16 at a time | 0.38 to 0.30 ns |
| The hash of a table no longer needs a 128-bit product, and a runtime filter returns a mask | Filters were 4% of Larkspur, and 2.7% with their codes. Not measured apart afterwards |

**What it costs.** Without AVX2, as on ARM, unpacking and summing takes 1.2 ns. The crate had unrolled code for each width, and was probably faster there: we did not measure it. Our first plain loop took 2.9 ns,
and got to 1.2 with the width as a constant. Packing takes 1 ns a value.

**Wrong guesses.** Gathers are no faster with vectors than without. And widening is not either: 8,192 values of 64 bits do not fit the first cache, and the second sets the pace.
