# A team lost logins to the share of descriptors

**How it showed.** After [entry 567](567-strangers-took-every-descriptor.md), with a hard limit of 4,096 open files, about 40 of 300 clients that logged in at once from a busy machine were closed.

**Cause.** The SQL port had 256 places for logins, and those who took more than half a second were turned out for the rest.

**Fix.** Its share is a tenth, which makes 410. docs/security.md says what limit a node needs.

**Test.** `three_hundred_slow_logins_do_not_turn_one_another_out_at_a_common_limit_on_open_files` in `tests/hostile/strangers.rs`.

**Cost.** Strangers may hold 48% of the descriptors, and not 44%. At a limit of 1,024 such a team still does not fit.
