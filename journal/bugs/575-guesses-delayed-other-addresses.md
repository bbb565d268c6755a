# Wrong passwords delayed logins from other addresses

**How it showed.** By reading, and in a unit test. It was not tried on real processes.

**Cause.** Pairs of address and name were hashed into 256 queues. A stranger's guesses, 100 ms each, stood before whoever shared their queue.

**Fix.** Each pair has a queue of its own, which is kept only while it is in use or in its pause. One address has one password checked at a time, so that it cannot fill the line for hashing with many names.

**Test.** `guesses_from_one_address_hold_up_no_login_from_another` in `access/src/throttle.rs`.

**Cost.** An entry for each login in progress or just refused, and a pass over those at each login. Guesses at different names no longer slow each other down.
