# Stacks asked for no room

**How it showed.** 24 clients sent `SELECT interval interval ...`, 1,500 deep, to a node of 64 MiB and 8 threads. It reached 73 MiB.

**Cause.** Each thread may use 8 MiB of stack. A stack grows without a call of the allocator, so this recursion hardly ever met the ceiling.

**Fix.** The poll that recursion makes asks for room whenever the stack is 128 KiB deeper.

**Test.** `hostile::depth::the_stacks_of_many_deep_statements_at_once_stay_within_the_budget`, which failed before, and `memory::watch::tests::recursion_that_allocates_nothing_asks_for_room_all_the_same`.

**Cost.** A subtraction in each poll.
