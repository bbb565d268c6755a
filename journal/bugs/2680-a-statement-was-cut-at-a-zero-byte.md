# A statement was cut at a zero byte, and ran

**Found by** an independent test with asyncpg, which passes a zero byte on.

**How it showed.** `DELETE FROM t\0 WHERE id = 1` deleted every row. PostgreSQL answers 08P01.

**Cause.** pgwire reads a text up to its first zero and ignores what follows a message's fields. `postgres/shape.rs` checked only that a message was long enough.

**Fix.** Every message must end exactly where its fields do, the startup message too: a zero in a parameter there dropped the settings behind it.
For Query and Parse that is an ordinary error, as in PostgreSQL, and a BEGIN in the refused text leaves a failed transaction. For other messages it ends the connection.
`sql::parse` refuses a zero as well, which covers the names that Flight's ingest writes into a statement. Flight's statements were already checked, and the console sends users' text only as parameters.

**Test.** `raw_client::a_message_must_end_where_its_fields_do`.

**Cost.** One search of each statement's text for a byte.
