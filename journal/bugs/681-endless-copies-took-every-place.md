# One user's COPYs took every place

**How it showed.** While one user sent endless COPYs on six connections, another's COPY waited for a minute, and got 53200.

**Cause.** A COPY gives up its place on the node only if its client is slow, and the places went to whoever asked first.

**Fix.** They are a quota with a spare part, as sessions are. One user gets as many as before, and one more is left for others.

**Test.** `a_user_whose_copies_never_end_leaves_a_place_for_another_s` in `scheduler/src/request_limiter.rs`.

**Cost.** One more COPY may receive than memory was divided for, about 4 MiB.
