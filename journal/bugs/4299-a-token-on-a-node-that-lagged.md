# A console's token outlived NOLOGIN on a node that lagged

**How it showed.** A request that reached a node before the node had heard of `NOLOGIN` or of a new password was answered.

**Found by** following a lead of [the earlier tests](../3900-where-the-bugs-of-0-10-stand.md).

**Cause.** The token was checked against the node's copy of the users, before the statement had its snapshot.

**Fix.** It is checked again before the answer is sent. A `CANCEL QUERY` in that moment still takes effect.

**Test.** `a_token_shows_nothing_on_a_node_that_has_yet_to_hear_of_nologin`.

**Cost.** None. No format changed.
