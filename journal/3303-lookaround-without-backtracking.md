# Lookaround without backtracking

## The problem

The library of regular expressions has no lookahead or lookbehind. A search must stay bounded in time, must stop when its
statement does, and must choose among matches as PostgreSQL does.

## Options

| option | verdict |
|---|---|
| A backtracking crate with a limit on steps | It takes the first match and not the longest, and ordinary patterns would hit the limit on long texts. |
| Only a lookbehind at the start and a lookahead at the end | Simple, but refuses `^(?=.*\d)(?!.*x)` and much else. |
| Compute where each constraint holds, then match | Chosen. |

We already step through automata ourselves to locate groups (`reach.rs`). One such pass, forwards for a lookbehind and
backwards for a lookahead, marks all places at which a constraint holds. In the pattern the constraint becomes one of the 11
bytes that UTF-8 never has, so no class can match it, and the stepping passes over it at marked places. Nesting, groups,
lazy quantifiers and the recoding for Unicode's classes needed nothing more.

A search costs the text times the pattern. Finding all matches can be quadratic in the text, as it is without lookaround.
It steps through states and uses no DFA, so it is slower than a pattern without lookaround. That was not measured.
