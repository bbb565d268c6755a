# A voter did not testify to a state that it had just installed

**How it showed.** By reading. The whole state is installed in one transaction, and the log is made to match in another. After a crash between the two, the voter testified to its old log, or to none, though it had every commit of that state.

**Fix.** It testifies to the later of its log's end and its state's.

**Test.** `catalog`: `a_disk_testifies_to_a_state_that_was_installed_just_before_a_crash`, a unit test. No run of a cluster has shown a loss.

**Cost.** None.
