# Long lines on many parsers passed the budget

**Found by** an independent test of limits.

**Symptom.** Twelve `COPY`s of lines of 4 MB took a node of 256 MiB and eight threads to 300 to 314 MiB. With one thread it stayed within its budget.

**Cause.** A `COPY` reserved 1.5 MiB for each of up to eight parsers, and then kept eight chunks in flight whatever their size. A long line is a chunk of its own.

**Fix.** Each chunk weighs as many ordinary ones as its bytes come to, and the chunks in flight may weigh only what was reserved. A line that weighs more is parsed alone.

**Test.** `many_copies_of_long_lines_on_many_threads_stay_within_the_budget` in tests/memory.rs.

**Cost.** Lines of over 1 MB are parsed on fewer threads.
