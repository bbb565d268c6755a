# A WITH query that nothing read took privileges

**How it showed.** `WITH x AS (TABLE secret) SELECT 1` got 42501, for a table as for a view. PostgreSQL answers it.

**Fix.** The needs to select are held back with their `WITH` query, until something outside any unread one reads it. Looking for its name in the text was simpler, but a form of reference that this missed would have been a hole.
A recursive query keeps its needs, read or not.

**A hole in the first fix.** The need to name a column of the table that is changed arises once, at its first mention. An unread query inside a subquery could make that mention, and so hide the need from a later `RETURNING`.
It was found by reading, within minutes. So a `WITH` query that can see an enclosing query's columns keeps its needs.

**Test.** `no_statement_reaches_a_table_that_was_not_granted`.
