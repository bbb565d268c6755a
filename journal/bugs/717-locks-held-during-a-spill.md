# Locks were held during a spill

**How it showed.** Found by reading. A thread that writes a finished spool out to make room holds that spool's lock, and held the list of all of them. If its disk hung, a session thread that read
the spool, finished another or reserved memory waited with it, beyond any timeout. A listener thread could make that write itself.

**Fix.** The list has a lock of its own. Session and listener threads wait for the two others as for a call on a file: until the statement is stopped, or the disk is known to hang. Listener threads use a helper too.

**Test.** `memory`'s `a_statement_can_be_stopped_while_another_thread_writes_a_spool_out`.

**Cost.** A thread that gives up keeps the memory that it was granted, although the spool has not yet made room. The backstop covers that.
