# A canceled CREATE SUBSCRIPTION left its slot

**Found by** its author, who listed it as a known issue.

**How it showed.** If the statement was canceled or its node died, the source could be left with the slot, and kept its log from then on.

**Cause.** The lasting slot was made first, and recorded afterwards. The first guess was that the long wait for the source's open transactions is the window, but a test of that passed on the old build: the source notices the closed connection then. The window is our own commit.

**Fix.** The wait is for a temporary slot. Then a task that no cancel stops records the subscription as disabled, copies the slot, and enables it. If the statement is gone by then, it drops both. A node that dies in between leaves a disabled subscription, which DROP removes with its slot.

**Test.** `subscriptions::progress::a_creation_that_is_canceled_or_whose_node_dies_leaves_no_slot`.

**Cost.** A second slot during the statement, and one more commit.
