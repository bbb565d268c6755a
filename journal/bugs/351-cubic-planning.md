# Planning was cubic in the keys of a join

**How it showed.** `joins_on_thousands_of_computed_keys_are_answered` failed on busy cores. Each of its four statements planned for 31 s, and they got 53200 while waiting for one another's memory.

**Cause.** `Estimate::grouped` estimated, for each key, the groups of all other keys, and found each of those by a linear search.

**Fix.** It looks the keys up once. That leaves it quadratic, and changes no estimate.

**Test.** That test, still with 2,000 keys. It took 38 s alone, and now takes under 10 beside others.

**Cost.** Nothing that we know of.
