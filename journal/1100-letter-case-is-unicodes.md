# Letter case is Unicode's

**Problem.** We followed PostgreSQL with the C locale, in which only ASCII letters have a case. Nobody runs it so. A group on `lower(city)` split `MÜNCHEN` from `München`.
Our fuzzer could not see that, because its PostgreSQL had the same locale. The target is now C.UTF-8: the order of bytes, and Unicode's cases and classes.
Nothing stored depends on case, and no pruning, estimate or rewrite looks at a pattern or at `lower`.

## Where the tables come from

Two nodes that disagree on `lower(x)` route equal keys apart, so the tables must be fixed by the source tree.

| Option | Why not |
|---|---|
| The C library, as PostgreSQL does | differs between machines |
| Rust's `to_lowercase` | the compiler chooses the version, and the mappings are the full ones: `ß` becomes `SS` |
| ICU4X | fits, but changes the features of six libraries under `url`, and names its Unicode version only in a comment |
| **The tables of `regex-syntax`, cut to `Age=16.0`, with Rust's mappings among them** | chosen: no new library, and Unicode never changes a published pair of cases |

The wire description has the version and a digest of all answers. All 1,112,063 characters were compared with PostgreSQL 15 on glibc 2.36, which has Unicode 14, by
`lower`, `upper` and eight classes. Of those that it knows, 45 differ: 38 combining marks that are letters to us, five modifier letters that are lower case, and two letters that have capitals.

## Regular expressions

The first idea was the library's own Unicode mode. It fails three ways. Over UTF-8 a class is hundreds of states, so a bounded repetition of `\w` soon passes our limit of 1 MiB.
Its lazy DFA, which we walk so that a search can be stopped, has no Unicode word boundary. And its `\w` and its folding are not PostgreSQL's.

So a text beyond ASCII is recoded into a small alphabet, much as PostgreSQL's own engine gives characters colours (`builtins/alphabet.rs`). ASCII text, and any pattern with no class
or boundary, runs the automaton that it ran before. One byte for each colour was rejected: word boundaries would have limited a pattern to 63 distinct letters.
With a newline as its own pad, a match could begin inside a character. CR before it and LF after it cannot.

## COLLATE "C"

It was accepted and ignored, which is no longer right. It is now a mark on the expression, which passes to the columns that are made from it, and binding picks the ASCII form of a function.
A flag in the binder was the rival. It would have leaked from `string_agg(x ORDER BY x COLLATE "C")` into the result.

## Cost

Nanoseconds a row for a whole query on one thread, over two million texts of 24 characters. Medians of five alternating runs, with their ranges, on a busy machine.

| | ASCII, before | after | With accents, before (and wrong) | after |
|---|---|---|---|---|
| `lower` | 47 (35-50) | 20 (19-28) | 55 (49-75) | 205 (118-207) |
| `initcap` | 184 (158-237) | 90 (80-108) | | |
| `ILIKE '%ab%'` | 35 (35-36) | 35 (24-35) | 55 (50-85) | 155 (119-220) |
| `~* '\mab\w+'` | 90 (79-121) | 98 (86-125) | 142 (101-146) | 575 (463-665) |
| `~ '\w+ab$'` | | | 372 (355-397) | 459 (430-519) |
| `regexp_replace` of `\w+` | 435 (420-555) | 468 (417-491) | | |

`lower` gained because it now converts a whole array at once. A pattern with a class pays for testing that its text is ASCII. The first version also set up a search for each such row, and `~*` took 122 (84-133).

One guess was wrong: the catalog got Unicode's cases too. PostgreSQL's names have the collation C in any locale, and the comparison of catalog queries caught `name ILIKE 'é%'`.
