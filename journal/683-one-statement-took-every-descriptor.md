# One statement took every file descriptor

**How it showed.** At a limit of 128 open files, a reader's query with 120 materialized CTEs, each read twice, took all of them and ended with "Too many open files". With a few less it would have kept them for as long as it ran.

**Cause.** Each CTE that waits for its second reading has a spill file, and nothing limited how many a statement has.

**Fix.** Once clients hold five eighths of the limit, a statement that has eight spill files gets no more, and fails with 53000 (`memory/src/spill_file.rs`). Other statements can still have their eight.

**Test.** `a_statement_with_many_spill_files_leaves_descriptors` in `tests/hostile/fairness.rs`.

**Cost.** A statement that would have fitted into the last three eighths is refused, and so is an honest one with many files beside a greedy one. Each running statement may add its eight to the five eighths.
