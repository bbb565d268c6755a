# Ignoring case, `k` matched the Kelvin sign

**How it showed.** `chr(8490) ~* 'k'` and `chr(383) ~* '\w'` were true. Under the flag `n`, `[^-a]` also left out every character from the newline to `a`.

**Cause.** The library ignores case by Unicode's rules. And the newline that the flag adds to a negated bracket formed a range with a hyphen after it.

**Fix.** The translation writes out both cases of each ASCII letter, and the library never ignores case. The newline is a bracket of its own.

**Test.** `tests/sql/regular_expressions.slt`.

**Cost.** A pattern that ignores case takes more memory to parse, so it may be only a third as long: 5 KiB on a node of 128 MiB, and 21 KiB at most.
