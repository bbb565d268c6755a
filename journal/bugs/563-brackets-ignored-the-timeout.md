# Many brackets ignored the timeout

**How it showed.** A statement that began with 150,000 brackets kept a session thread for half a minute, with a `statement_timeout` of one second.

**Cause.** Looking past the brackets for a SELECT was quadratic, and never polled.

**Fix.** The check on tokens of [entry 560](560-a-statement-overflowed-the-parser.md) refuses the 301st open bracket. The parser now also polls at each operator and each join.

**Test.** `very_many_brackets_are_refused_before_they_are_parsed` in `tests/hostile/depth.rs`.

**Cost.** None known.
