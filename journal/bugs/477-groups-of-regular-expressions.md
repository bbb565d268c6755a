# A group of a regular expression took the wrong text

**How it showed.** `substring('ab' FROM '(a|ab)(b?)')` gave `a`, and PostgreSQL gives `ab`. A repeated group also kept what an inner group had matched in an earlier round. `regexp_replace` put the same wrong texts for `\1` to `\9`.

**Cause.** The library located the groups as Perl does, by the first way to match that it tries.

**Fix.** The library only finds the whole match now. `builtins/groups.rs` divides it by PostgreSQL's rules, from the outside in and from left to right: a pass backwards over each part's automaton finds where the part may end, and a pass forwards takes the longest or the shortest of those.

**Test.** `tests/sql/regular_expressions.slt`, and a new line of the fuzzer's probes. Besides, over 20,000 random patterns, nested up to seven deep and each on eight texts, agreed with PostgreSQL 15 in the match and in all nine groups.

**Cost.** Locating groups is slower, since each level of nesting takes two passes without a DFA, and each part is compiled on its own. Not measured. A pattern whose parts together need over 4 MiB is refused (2201B) when its groups are asked for.
