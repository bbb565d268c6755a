# An exception without a cause

**How it showed.** failures.md said that a transaction may read on without a majority, "unless hundreds of a shard's segments have been replaced".

**Cause.** Nodes once kept only the 4,096 listings that were removed last ([185](../185-segments-removed-long-ago.md)). They now keep all of them on disk.

**Fix.** The exception is gone from the page. The sentence allows an answer, and promises none: what is promised is 58000 within 30 seconds.

**Test.** None. By hand, with two of three nodes killed, an open transaction's query got 58000 after 20 seconds, both with no segment replaced and after 400 rounds of `TRUNCATE` and `INSERT`.

**Cost.** Nothing that we know of.
