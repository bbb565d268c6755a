# A plan that came late was not tried again

**How it showed.** With only a ring or a star of links, about one statement in a thousand failed with 58000, `rows came long before their plan`, just after the links were back ([entry 626](626-the-promises-checked-again.md)).

**Cause.** A node keeps rows that overtake their plan for 30 seconds or up to 8 MiB, and then gives the attempt up. The error named no node, and only one that does is tried again.

**Fix.** It names the node that the plan reached late.

**Test.** `exchange::tests::a_plan_that_comes_after_its_attempt_was_given_up_names_its_node`. The ring and the star were not run again under load.

**Cost.** That node is suspected, and the next attempt does without it.
