# Short forms of SELECT were syntax errors

**Found by** an independent test of clients.

**How it showed.** `INSERT .. SELECT 1 ON CONFLICT`, `SELECT .. WINDOW w AS ..` without FROM, and `EXISTS (SELECT WHERE ..)` gave 42601.

**Cause.** The parser took the first word of the clause for an alias, and allowed an empty select list only before FROM.

**Fix.** The dialect looks ahead before it takes those words for aliases, and the tokenizer gives a bare SELECT a FROM of one row.

**Test.** `short_selects.slt`.

`INSERT INTO a TABLE b` failed too, since the tokenizer expected no query there. `letters.slt` has one.
