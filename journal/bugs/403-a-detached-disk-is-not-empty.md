# A detached disk testified as empty

**How it showed.** A voter's volume was detached. One old disk beside it then lost a commit that the volume still had.

**Cause.** `Path::exists` says no on any error, and a node without a file gave an empty testimony from memory.

**Fix.** A voter testifies only from a file that is open and has recorded the asker's start. A node that never had one creates it first.

**Test.** `catalog`: `a_voter_whose_disk_is_away_is_not_taken_for_an_empty_one`.

**Cost.** One more round of asking, a quarter of a second, if a witness has no file yet.
