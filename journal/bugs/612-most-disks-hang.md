# No answer while most disks hung

**How it showed.** With the disks of three of five voters frozen, statements of open transactions got neither an answer nor an error.

**Cause.** A running attempt is presumed to work until a verdict names a node. A verdict needs a leader and a sound majority to compare with, and there was neither.

**Fix.** After 16 s without a sync, a node has its peers end the connections that are in use, so whoever waits for it fails and blames it. Any sync that finishes starts the 16 s again. Such a node also refuses new files, which would stay open in its queue.
Three things then still made the error late. An attempt that failed after 12 s counted as work and earned a new deadline: that now takes 20. A commit got a whole new deadline: it now gets less by the time for which its node has found no leader.
And statements retried on such disks until their deadlines, one batch from the queue after the other: they now give up at once.

**Test.** The simulation: `hung_disks::when_most_disks_hang_every_statement_is_answered_in_time`.

**Cost.** The wire has a new frame, `Hangup`. A statement that loses a node after 12 to 20 s of work has less time left for its retries, but at least 8 s for untried replicas.
