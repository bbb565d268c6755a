# COPY accepted mixed line ends

**How it showed.** After a line that ended in LF, one that ended in CRLF lost its CR, which may have been data. PostgreSQL refuses it.

**Cause.** Each line was judged alone.

**Fix.** All lines of a `COPY` must end as the first does (22P04). The files of `shardline load` may still mix them.

**Test.** `all_lines_end_as_the_first_one_does` in `crates/formats`. Two older tests there had mixed ends by the way. Their inputs now have one kind, and the new test has their CRLF cases.

**Cost.** The refusal.
