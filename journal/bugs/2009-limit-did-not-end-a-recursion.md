# A LIMIT did not end a recursion

**Found by** a review of the differences that the documents listed.

**How it showed.** Asking an endless recursion for three rows gave an overflow or a timeout.

**Cause.** All rounds ran before anything read them.

**Fix.** `stages/enough.rs` finds what each LIMIT lacks. Under a condition or a join, a further stage counts what each round adds.

**Test.** `recursive_limits.slt`.

It still goes on if the select list has a set-returning function of its rows. `known_oddities.rs` shows that.
