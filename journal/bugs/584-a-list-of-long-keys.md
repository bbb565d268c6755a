# A list of long keys

**How it showed.** A join whose small side had 25 keys of 768 KB took nodes of 128 MiB to 157.

**Cause.** A build side of at most 64 rows became an `IN` list for the scan, however long its values. The list was then copied several times, unreserved.

**Fix.** The lists of all keys together are at most 64 KiB. A key that does not fit has none, and the runtime filter still drops its rows.

**Test.** `hostile::keys::a_few_long_keys_of_a_join_are_not_listed_for_its_scan`. It reached 156 MiB before.

**Cost.** Such keys no longer rule out row groups.
