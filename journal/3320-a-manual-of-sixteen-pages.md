# A manual of sixteen pages

**Problem.** `docs/` had 34 pages and 73,000 words. A review quoted sentences that no stranger could follow, such as "One whose try takes over 10 seconds, or a slow one of under 256 rows, can get 40001 after a minute".
Each bug had added a clause to some page, and clauses were squeezed to keep the pages short. Yet programs rely on what the pages say, and thirteen promises are defined by their tables.

| Option | Why not, or why |
|---|---|
| Merge the pages and keep their text | Fewer pages, and the same riddles. |
| Spell out every rule in full sentences | Plain sentences are longer than riddles, so the manual would have grown. |
| Delete what a user does not need | The exact timings and thresholds are promised, and tests hold the code to them. |
| **Split by reader** | The manual says what a user sees and what to do. The mechanism and its thresholds go to a README in their crate, which the manual links to. |

The result has 16 pages and about 28,000 words. The promises, 12,000 words, are now in `check/`. About 19,000 went to guides beside the code, and 5,000 to [the old figures](3321-figures-of-earlier-releases.md).
So **most of the text moved, and only the smaller part was cut.** The guides beside the code are mostly the old text, with only the worst sentences rewritten.

The old "Limits" had 57 entries, of which most were slow cases or needless errors. They now stand among the bugs, and "Limits" has only what is by design.

**A wrong guess:** that the table of numerics' scales could go, since it only repeats PostgreSQL. Promise P16 is defined by it. Every promise that names a table now links to it, and a test fails if that link breaks.

A reviewer also found a leak that the cut had dropped: how long a statement takes can depend on rows that a *policy* hides. Comparing the old and new pages' identifiers had brought back about forty details, but cannot find a lost word like that.

`tests/clients/test_manual.py` runs the examples that need only a local cluster. Those that need S3, a PostgreSQL server or several machines are not run from the page.

## Numbers for releases

| Option | |
|---|---|
| Count only the releases that the changelog names | The saved releases in between would have had no number. |
| Dates | Several releases share a day. |
| **0.N for cluster version N** | Each saved release since the first that can be upgraded raised the cluster version by one. So an operator has one number to know, and the errors that name a cluster version already name the release. |

Every older program prints 0.1.0. `shardline formats` tells them apart.
