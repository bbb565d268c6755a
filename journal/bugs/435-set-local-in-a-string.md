# SET LOCAL was ignored in a string of statements

**How it showed.** `SET LOCAL search_path = scratch; DELETE FROM orders` emptied `public.orders`. A plain `SET` outlived the failure of its string.

**Cause.** Only a `BEGIN` kept the settings for either end of the transaction.

**Fix.** Any transaction keeps them from its first change of a setting on, and one function ends every transaction. `DISCARD ALL` goes the same way. A new `default_transaction_read_only` no longer applies to the string that sets it.

**Test.** `tests/transactions.rs`: `settings_follow_the_implicit_transaction_of_a_string_or_a_pipeline`.

**Cost.** None.
