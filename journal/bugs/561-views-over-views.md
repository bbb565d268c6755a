# Views over views overflowed the binder's stack

**How it showed.** CREATE VIEW over a chain of about 125 views, each 280 levels deep, ended the node.

**Cause.** A view is bound inside the expression that names it, so the depths add up. The limit held for each text, and for the plan only after binding.

**Fix.** `interrupt::poll`, which the binder calls at every relation, compares the stack's position with where the work began, and gives 54001 beyond 8 MiB. It covers the parser
and the planner too. CREATE VIEW binds its query, so such a view is not stored. One that an earlier build stored gives 54001 when it is read.

**Test.** `a_chain_of_views_is_refused_before_it_overflows_a_stack` in `tests/hostile/depth.rs`, and a unit test in `model/src/interrupt.rs`.

**Cost.** That chain now ends at the twelfth view. The limit is in bytes of stack, so where exactly it lies may differ between builds.
