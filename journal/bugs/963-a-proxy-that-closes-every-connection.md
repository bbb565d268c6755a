# Behind a proxy that closes every connection, rolled back writes were saved

**How it showed.** Behind nginx without `keepalive`, ADBC's ingest and `rollback()` both succeeded, and the row was there, in 18 and 20 of 20 tries. No fault was needed.

**Found by** an independent tester of [962](962-adbc-could-not-write-behind-a-proxy.md).

**Cause.** A ticket ends with its connection, so the driver never got the answer to `GetSqlInfo`, and stayed in autocommit. 962 had turned off the check for that behind a proxy, although the node knew that it had not sent the answer.

**Fix.** That check holds behind a proxy too. There the answer counts as heard once it is sent.

**Test.** `test_no_write_commits_by_itself_after_a_fault_while_the_driver_connects_to_a_proxy`, which was expected to fail. `test_a_proxy_may_spread_the_calls_of_a_driver_over_its_connections` imitates the driver, and now also asks its first question.

**Cost.** Behind such a proxy the driver's writes get 55000, also in autocommit. Its queries lose their tickets there anyway.
