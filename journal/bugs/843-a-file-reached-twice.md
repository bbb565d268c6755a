# A file that was reached twice

**How it showed.** A folder had `2024/` and a link `latest` to it. Every row was loaded twice. So it was with sources that overlap.

**Cause.** Links are followed, and nothing compared the files that they led to.

**Fix.** A load is refused if two of its files are the same once links are resolved. Naming one file twice in the same way is taken as meant.

**Test.** `whole_loads::what_would_lose_or_double_rows_is_refused`.

**Cost.** One more path is resolved for each file.
