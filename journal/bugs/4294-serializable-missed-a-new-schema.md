# SERIALIZABLE missed a schema of the search path

**How it showed.** With the path `later, public`, one transaction read `public.t` while another created `later.t`. Each missed the other's write, and both committed.

**Found by** an independent test of the fixes to SQL.

**Cause.** Schemas that do not exist were taken off the path before any name was looked up, so the table seemed to be in the first one.

**Fix.** Each absent schema of the path is a premise, `SameSchema`. Taking it for a reading of all definitions would have failed nearly every transaction, since the default path begins with the user's name.

**Test.** `a_schema_of_the_search_path_that_appears_meanwhile_is_a_conflict`.

**Cost.** One more lookup in a serializable commit. No format changed.
