# A stopped commit left its intent open

**How it showed.** Found by reading. A commit that the catalog had refused for now, and that was then stopped because another user needed its statement's memory, reported 53200 at once.
Its intent was still open, so a late duplicate of the request could have saved the write after that definite error.

**Cause.** [711](711-a-commit-outlasted-its-timeout.md) knew a stop by its code, 57014. A revoked statement is stopped with another.

**Fix.** The commit notes that it was stopped, whatever the reason, and has the catalog abort the intent before it answers.

**Test.** `shards`' `a_refused_commit_that_is_stopped_for_any_reason_can_never_take_effect`.

**Cost.** None.
