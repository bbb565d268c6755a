# A test took a Parse for granted

**How it showed.** `threads::a_timeout_counts_the_wait_for_a_thread_and_not_the_wait_for_the_client` failed once on a busy machine: its late client had 57014 in place of the reply to its Parse.

**Cause.** By reading: the test sent the Parse and at once let another session take the only thread. If that came first, the Parse waited for the thread, and rightly timed out.

**Fix.** The test sends a Flush too, and waits for the reply. A Flush does not end a statement, so the pause before the Bind is tested as before. No limit changed.
