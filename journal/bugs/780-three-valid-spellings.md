# Three valid spellings were syntax errors

**How it showed.** `E'\xc3\xa9'`, `GROUP BY ALL k` and `TRUNCATE ONLY t` gave 42601.

**Cause.** `sqlparser` reads no escape beyond ASCII, and knows only the `ALL` that stands for the keys. Our `TRUNCATE` lacked the word.

**Fix.** Such escapes are decoded before the text is cut into tokens, and bytes that are no UTF-8 are 22021. The two words change nothing, and are passed over.

**Test.** `tests/sql/spellings.slt`.

**Cost.** A statement with a backslash is scanned once more.
