# A view keeps its text when a view that it reads is renamed

dbt replaces a model by renaming the old one, renaming the new one, and dropping the old one with CASCADE. Views found tables by id, but other views
by name, so the first rename was refused.

| Option | Verdict |
|---|---|
| Give views ids | Stored views have none, so all would have to be rewritten, and every check of dependencies with them. |
| Rewrite the readers' texts | An alias cannot keep `s.v.column` working, and the longest texts would outgrow their limit. |
| Change the name in the readers' lists of sources, and keep the written one beside it | Chosen, and the only one built. CASCADE, the order of a backup and the commit's checks go by the present name as before. A backup's `SOURCES` clause could say the rest already. |

The catalog changes each reader as it is at the commit. Had the writer sent whole new definitions, two threads of dbt that rename two sources of one view would conflict.
A reader that is new, or has another text, is not changed, so the commit still fails with 40001.

## Overlapping drops

Those two threads then both drop the reader by CASCADE. PostgreSQL makes the second wait; ours failed with 40001, which dbt does not retry. A dbt project on four threads
passed by luck, but of 80 such drops, sent four at a time, 56 failed.

My first guess (691429c) was to run a DROP again if it is its transaction's only statement. The project's next run failed all the same: with `--full-refresh`, dbt drops
a seed by CASCADE within the transaction that loads it. So that is removed, and the catalog now passes over a dependent view that is gone. It drops one that is still there
only if it has the text that the writer saw and has just lost a source, since a view may have been made again from the same text with other sources.

The model in `tests/pairs.rs` had demanded that a CASCADE drops every view that it saw, and so took four of its 1,280 races for wrong. It now excuses a dependent view that no longer exists, and nothing else.

## The test's dbt

dbt-core 1.10 needs older versions of `pathspec` than the type checker does, and of `python-dateutil` than the other clients get, so it has an environment of its own.
The newest dbt-core is untested: installing one of its dependencies downloads a program from outside PyPI.
