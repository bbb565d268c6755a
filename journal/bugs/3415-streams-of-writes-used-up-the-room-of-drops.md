# Streams of writes used up the room of dropped tables

**Who found it.** An independent test of the fixes in this release.

**How it showed.** After 1,200 small updates of one table, another's `DROP` kept nothing, with 290 of 400 MB free. Two seconds of one full voter cost 71 of 80 dropped tables. And 150 clones of an analyzed wide table still filled all voters.

**Cause.** All states drew on one account, at an estimate of up to six times their cost. The fullest voter counted only with what it had beyond half of its reserve. Statistics were not weighed.

**Fix.** Spares have a small account of their own, and states that writes end may use only half of what drops may. Listings are read to be weighed unless they are negligible. While a majority has room, the fullest voter counts with all that it has free. Statistics are weighed.

**Test.** `a_stream_of_large_changes_costs_no_dropped_table_its_place`, `a_clone_is_weighed_with_its_statistics`. The single full voter has no test of its own.

**Cost.** A very large drop while one voter is nearly full still keeps no state.
