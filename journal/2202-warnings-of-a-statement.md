# Warnings of a statement

**The problem.** Names that start with `_` or `.` are not read, and a statement [did not say so](bugs/2203-copy-passed-over-files-in-silence.md).

**Options.** Reading them would load Spark's `_temporary` and editors' copies twice. Always failing would break folders that load rightly. So a client of PostgreSQL's protocol gets a warning, as a user of `load` does. Flight SQL and the console have none, so there the statement fails until it says `SKIP_HIDDEN`.
