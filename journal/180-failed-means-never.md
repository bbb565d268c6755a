# "Failed" must mean never applied

**Problem.** Found by reading, not by a failure. A commit is sent again when a voter does not answer, so several duplicates may be on
their way. Most refusals end the intent, and every duplicate then gets the same answer. Two do not, since the writer is meant to try
again: stale holders, and deletions that it has yet to compare. A refusal for stale holders can also turn into an acceptance by itself,
when a copy that holds the segment is completed.

So a writer that stopped after such a refusal told its client of a failure while the intent was open, and only then sent the abort,
without waiting. A duplicate could get in first. The client would run the load again, and have its rows twice. There were five such exits:
too many stale refusals, too many comparisons, a comparison that failed or found a common row, a cut that failed, and no answer to the pin
that follows the refusal.

## Options (only the last was built)

| Option | Why not |
|---|---|
| Report 40003 at all of these exits | A plain conflict between two updates would become "unknown", which no client can retry. |
| Number the tries, and refuse any but the next | The refusal itself must then be remembered for each open intent, and the abort is needed anyway. |
| **Abort, wait for it, and ask for the intent's first outcome** | Chosen: `Catalog::give_up`. |

If a duplicate got in, the client hears of success. If the catalog does not answer, it hears 40003. It costs two more entries in the log,
and only for a commit that fails in one of these ways.

`DRAIN NODE` had the same fault in small: without an answer from the catalog it reported a plain failure. It now says 40003 too.
