# A load swapped day and month, and rounded the members of arrays

**Found by.** An independent test of the tools, and its lead on arrays.

**How it showed.** With `--date-order dmy`, 03/02/2024 became 2 March in a `timestamp(3)`, in a `date[]`, and from a string of Parquet. 19.99 became 20.0 in a `numeric(18,1)[]`. A `timestamp(3)` dropped an offset.

**Cause.** CSV, JSON, Parquet and folders' names each had their own code from a text to a value, and each knew of other types and options.

**Fix.** All four call `values.rs` ([2200](../2200-one-conversion-for-every-file.md)). Reading them side by side showed more of the kind, mended with it: a list of doubles lost all but 15 digits in a `numeric[]`, 26 hours became 02:00 in a `time`, and a date after a weekday or a time of day was always read month first. A second test of loads added a date of six digits, a zone before the date, nanoseconds in `1.123456789 seconds`, and a list of bytes in a `text[]`.

**Test.** `test_a_text_means_the_same_wherever_it_stands` and `test_a_value_of_parquet_is_kept_or_refused` in `tests/clients/test_values.py`.
