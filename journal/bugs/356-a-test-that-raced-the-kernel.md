# A test of turns that raced the kernel

**How it showed.** `runtimes::tests::sessions_that_yield_take_turns` failed once on a busy machine: its first task ended before another had begun.

**Cause.** The test was wrong. Its runtime has spare threads. One of them could take the first task and finish it while the kernel held back the thread that was spawning the others.

**Fix.** The test keeps all threads but one busy, so only the runtime decides the order. Its tasks and its assertion are the same.

**Test.** That test. It fails when `SESSION_EVENT_INTERVAL` is 1, which is what it guards against.

**Cost.** Nothing that we know of.
