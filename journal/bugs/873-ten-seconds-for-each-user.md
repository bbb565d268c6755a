# A standstill served one user at a time

**How it showed.** Beside the endless heavy statements of seven users, an eighth user's query waited 60 seconds for its ticket, where [entry 687](687-two-users-took-all-threads-and-tickets.md) promises ten.

**Cause.** The first ticket that was granted beyond the limit ended the standstill, so the next user waited another ten seconds.

**Fix.** The standstill ends after all users who wait, and hold no ticket, have been served.

**Test.** `one_standstill_serves_all_users_who_wait` in [queue.rs](../../crates/catalog-voter/src/queue.rs).

**Cost.** The extra statements start at once, and not one by one. Their number is the same.
