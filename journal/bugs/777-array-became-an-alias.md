# ARRAY after a cast became an alias

**How it showed.** `1::text ARRAY` gave a text column called `array`.

**Cause.** `sqlparser` reads that word as part of a type only within `CAST`.

**Fix.** It is read so after `::` too, and refused like other arrays (0A000). After any other expression it is a syntax error, as in PostgreSQL.

**Test.** `tests/sql/spellings.slt`.

**Cost.** An alias `array` needs `AS`, also in the text of an older view.
