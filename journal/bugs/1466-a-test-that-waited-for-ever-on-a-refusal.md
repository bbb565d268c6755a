# A test of Flight waited for ever on a right refusal

**How it showed.** `test_no_write_commits_by_itself_when_the_next_transaction_could_not_begin` timed out once on a busy machine, while it repeated `SELECT 1` to see whether it was connected.

**Likely cause,** since the run recorded no error. Its proxy delays a call that begins a transaction until the client has given up. Usually the client's reset arrives with the call. If it comes later, the transaction begins, and the node refuses each statement with 55000 until a rollback, as it should.
The test took that for no connection. With the reset held back, 96 of 96 tries on the last release ended so. Without that, none of 400 did.

**Fix.** That refusal counts as an answer. The test still sends its writes, and still demands that none is saved.
