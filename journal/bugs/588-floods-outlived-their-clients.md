# Floods outlived their clients

**How it showed.** After 128 clients had sent megabytes of Flush or of empty CopyData and left, a node worked on for up to 3.8 s.

**Cause.** There were two. The session threads looked at their timers after every task. That is also when tokio wakes a task that has yielded, ahead of its queue, so no session gave way to the others.
And a client was probed only while its socket held unread input, which a small window often leaves empty.

**Fix.** Timers are looked at after every second task. A session is also probed when it has received 100 messages and sent nothing. In 45 rounds of floods, the node then stopped within the promised second each time.

**Test.** `runtimes::tests::sessions_that_yield_take_turns`, and `hostile::threads::a_client_that_sends_much_and_asks_for_no_reply_is_probed_though_its_socket_is_empty`.

**Cost.** A timer can wait for two long tasks instead of one.

**A wrong guess.** We first took the empty socket for the whole cause. With only that mended, floods still ran on now and then.
