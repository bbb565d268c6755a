# One statement took every file descriptor

**How it showed.** At a limit of 128 open files, a reader's query with 120 materialized CTEs, each read twice, took all of them and ended with "Too many open files".

**Cause.** A scan that waits for its reader keeps its segment open. Those were not counted, and nothing limited how many of them, or of spill files, a statement has.

**Fix.** Both are counted. Once clients hold five eighths of the limit, a statement that has eight files gets no more, and fails with 53000 (`memory/src/descriptors.rs`). Other statements can still have their eight.

**Test.** `a_statement_with_many_open_files_leaves_descriptors` in `tests/hostile/fairness.rs`.

**Cost.** A statement that would have fitted into the last three eighths is refused, and so is an honest one with many files beside a greedy one. Each running statement may add its eight to the five eighths.

**Failed attempt.** Limiting only spill files changed nothing: 87 of the descriptors were segments.
