# A BEGIN in a text that the node could not read opened nothing

**How it showed.** `BEGIN; INSERT ..` of 64 MB got 54000, and the client's next statements committed one by one. [886](886-a-refused-text-lost-its-begin.md) had left this open.
So it was after 53200 and 22021, and in the extended protocol after any refusal of a `BEGIN` before it ran.

**Cause.** The node dropped such a message unseen, and only the simple protocol looked for a `BEGIN` in a refused text.

**Options.**

| | Cost |
|---|---|
| Fail a block, or close the connection, after every unread text | A client in autocommit loses its session to one long INSERT or one Latin-1 byte |
| Lex the bytes as they are dropped | A second lexer, with dollar quotes of any length, and still wrong for Shift JIS, whose second bytes look like backslashes |
| Look for the two words wherever a statement might start: first, after `;`, or after what may end a comment | A string such as `'; begin '` costs a `ROLLBACK` |

**Fix.** The last (`unread.rs`). A failed Parse, Bind or Execute of a `BEGIN` leaves a failed block too, and so does one that is skipped behind a refused message, since drivers split a script into such messages.
A syntax error still leaves the session idle, as in PostgreSQL.

**Tests.** `nothing_commits_by_itself_after_a_begin_that_the_node_could_not_read` in [raw_client.rs](../../tests/raw_client.rs). A unit test compares the scanner with the parser's own search on a million texts.
