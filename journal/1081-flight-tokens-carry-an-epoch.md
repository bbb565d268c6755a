# Flight tokens say what their client has heard

**The problem.** The ADBC driver names no transaction in an ingest or a reused cursor. [925](bugs/925-adbc-fell-into-autocommit.md), [960](bugs/960-adbc-wrote-in-a-transaction-it-did-not-know-of.md) and
[961](bugs/961-a-late-flight-write-joined-the-next-transaction.md) inferred it from connections, pings and resets. A proxy hides all three ([962](bugs/962-adbc-could-not-write-behind-a-proxy.md)), so behind one a late write
joined the next transaction, and a lost reply let writes commit by themselves or never. Five cases of the tests were expected to fail.

**Options.**

| | Without a fault | With one |
|---|---|---|
| Refuse every write that names no transaction behind a proxy | No ingest works there, not even in autocommit | Safe |
| Trust headers such as `x-forwarded-for` | Needs each proxy configured | Does not show a lost reply |
| A new token in the *headers* of each reply that begins or ends a transaction | Works | Headers can arrive without the rest |
| The same in the *trailers* | Works 99 times in 100: see below | A client has the token only if it has the reply's status |

The first three were reasoned about, and not built. 960 said that the node gets the same bytes from a client that has not heard. That was wrong: the driver presents the last `authorization` that it
was given, and reads trailers as well as headers. That is an acknowledgement from end to end.

**The choice.** The last (`epochs.rs`). The answer to the driver's first question carries one too.
Other clients keep their first token, and were documented to join. They still may, where their own connection proves it. Direct connections are now known by what gRPC's libraries send, and all else counts as a proxy,
so a wrong guess refuses a write and never loses one.

**What no token shows.** `commit()` is two calls. If the second never arrives, the node sees what it sees when a client turns autocommit on. Behind a proxy such writes are now refused.
On a direct connection that call can be lost only with the connection or by its timeout. The node sees the first, and doubts a driver that has been silent for half of the second.

**A wrong guess.** The first build judged the driver by its tokens alone, and dropped the pings. One ordinary test then failed. Four clients each rolled back and ingested 500 times, on a busy machine, with driver 1.13:

| Ingests refused, of 2,000 | directly | nginx 1.22 | HAProxy 2.6 |
|---|---|---|---|
| tokens alone, two runs | 18, 14 | 17, 17 | 15, 27 |
| tokens, or else a direct connection | 0 | 25 | 14 |

The second guess, that the driver only stored the token late, was wrong too: a retry after 100 ms failed every time. Decoding the headers showed that it never takes about 0.7% of the tokens that streaming calls bring, whether or not
the trailers are held back. So a token proves that a client has heard, and its absence proves nothing. Direct connections keep their pings and resets for that case. Behind a proxy the write is refused.

**Cost.** Behind a proxy, about one transaction in a hundred must be repeated if it has a write that does not name it, and a session that has had a transaction cannot write in autocommit. A proxy that drops the trailer gets the driver's unnamed writes refused. Clients on other gRPC libraries must name their transactions, or take the tokens.

**A test that took the token for granted.** `test_a_write_that_was_held_up_does_not_join_the_next_transaction` failed once in CI behind the imitated proxy, since it expected the repeated write to succeed.
In 610 runs, 10 writes were refused, and each time the traffic showed that the driver had presented its old token. The test now demands that nothing is saved in that case, and counts only a run in which the token was taken.
