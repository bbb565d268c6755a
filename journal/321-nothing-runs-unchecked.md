# Functions that can be stopped, and threads that leave their pool

**Problem.** Dropping a future stops work only where it waits. `translate` of two texts of 2 MB outlived its timeout and its client, and held every node's threads.

**The check** is the one that [memory](320-charged-at-allocation.md) needs anyway: a flag of the statement, found through the thread. In execution it returns an error. Planning keeps its unwinding,
but operators cannot use that (reasoned): lanes share futures, and one that is unwound poisons the others. The flag never clears, so a caller that swallows the error, as constant folding does, only delays the stop.

We then read every function. `translate`, `trim` and `position` on bytea were quadratic for no reason, and are linear now. `split_part` from the end kept 16 bytes for each separator.
The fuzzer added the binder, whose searches among 1,600 expressions make nothing and so never polled. Comparing two calls now does.

## LIKE and regular expressions

Both cost the text's length times the pattern's at worst, inside a library call. Arrow also compiles a regular expression for most LIKE patterns, at about 370 bytes for each character.
LIKE is now a loop of our own, which compiles nothing. On `%a_b%` over 7.5 million rows it took 0.8 core-seconds, against 0.9 to 1.1.

| For regular expressions (reasoned) | |
|---|---|
| Refuse a long text | A search in a document of 1 MB is ordinary, and nearly always fast. |
| Our own Pike VM for long texts | It can be stopped and finds groups, but is perhaps twenty times slower than a DFA. |
| **Step the library's lazy DFA ourselves** | Used only where states times bytes pass 20 million. Groups are still located by the library, within the match, and refused if that is too long. |

A test compares the two ways on all short patterns and texts. It found that our first walk missed `é|\Y` in `aéa`: an empty match in the middle of a character hid the real one.

The library keeps every group's place in every state, which is quadratic in the pattern. SQL can ask only for the first nine, so the others no longer capture. That memory had stayed after the query, in a cache
of the thread. A compiled pattern now belongs to its expression.

## Stopping is not enough

With all of that, one slow LIKE that nobody canceled still held the only worker of each of three nodes, and a count of 1,000 rows had no answer in 20 s.

| Option | |
|---|---|
| Make functions asynchronous | Reasoned. Every kernel would become a state machine. |
| Fail, and retry with fewer rows | Reasoned. One value can take hours. |
| Limit a function's time | Reasoned. It refuses honest work, and by the machine's load. |
| **The thread leaves its pool** | After 100 to 200 ms without a wait, tokio hands its queue to a new thread. The count answered in under 0.1 s. |

It goes by CPU time, or crowded machines would start threads all day. Eight threads may be out for each worker, and after that the pool is stuck as before. Their stacks are in no reservation, only under the ceiling.
They come from the pool for disk work, so on a hung disk none may be free.
