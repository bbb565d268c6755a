# A timeout counts from the statement's arrival

**Problem.** The hostile fuzzer sent one large statement from 16 to 300 clients, with a `statement_timeout` of 100 to 1,500 ms. The nodes stopped 1.5 to 5 s late, and some statements
had no answer after 5 s. The timeout began after parsing. A statement that waited for a session thread, or for memory to be parsed in, got its whole time after those before it had used up theirs.

| When does it start? | |
|---|---|
| When a session thread has read the message | Reasoned. It covers the wait for memory, but 300 statements behind two threads still take 150 timeouts. |
| The kernel's time of the last packet (`TCP_INFO`) | Reasoned. A system call for each statement, only on Linux, and a long message's last packet comes only when we read. |
| The listener's task waits for each socket to be readable | Reasoned. A second wake of a task for every statement. |
| **From the end of the last statement, less the time for which the socket was empty** | The listener's thread already delivers the wake that ends such a time. A waker of our own notes when. |

That also gives a pipeline's statements their own times, and does not count a client's pauses between Parse and Execute. A text of up to 1 KiB is parsed however late it is, so that a ROLLBACK never times out.
A Flight call counts from when the listener saw it.

| seed | clients | stopped after, before | after |
|---|---|---|---|
| 176958488 | 16 | over 5 s | 0 |
| 205029 | 64 | over 5 s | 47 ms |
| 176957549 | 300 | 4.4 s | 70 ms |

Seed 176958842 looked the same, and was a compaction ([entry 302](302-thousands-of-columns.md)).

A statement still gets no *answer* while all session threads work for statements that have no timeout. It then fails at once.

## Found beside it
- One script of 8,639 times `SELECT 1;` took a node to 166 MiB. `sqlparser` takes about 17 KB for any query, and we had estimated 3. The estimate now knows that. Parsing was also the last step
  that ran under no watch, so it is now charged as it allocates, and stops at a cancel.
- 450 clients sent Bind messages of 65,535 parameters and reached 132 MiB, and 156 once a session could yield between reading a message and handling it. A parameter of 4 bytes takes 32 when decoded.
  That is now in the message's grant, and a Parse's types are counted while it waits: 67 MiB.
- A flood of empty CopyData went on after its clients had left: see [entry 329](329-behind-busy-threads.md).
- 300 clients once made three nodes log 1.7 MB. We did not repeat that attack. By reading, each place in the code had a burst of 128 KiB, and one failing statement is logged in several.
  The places now share that burst, and keep 8 KiB each, so that a flood still hides nothing.
