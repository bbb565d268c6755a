# The price of a key that repeats

**Problem.** Since [3062](3062-keys-that-repeat-now-and-then.md) a frame spells a repeated key once, but the planner did not know. It expected 16.3 MB of a shuffle that moved 11.9.
So a distinct count by day was shuffled by the day and the visitor together, which parts one visitor's rows among many frames.

| Option | Verdict |
|---|---|
| Price every wide column by its repeats in a frame | Not built. Only a shuffle's own key has its repeats brought together |
| **Price a shuffle by one text or UUID by the distinct keys in a sender's buffer** | Chosen. Not after a partial aggregation by that key, which has left no repeats |

That query moved 15.8 MB and moves 13.4. A distinct count of sessions by member still makes two shuffles, and moved 42 MB before and 42 to 43 after.

A reduction was also priced as if it dropped the rows with a NULL key, which a filter below it had dropped already. One broadcast 0.7 MB of buckets that dropped nothing. Its query moved 16.3 MB and moves 15.6.
