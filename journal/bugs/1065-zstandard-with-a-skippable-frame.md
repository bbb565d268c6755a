# Zstandard that begins with a skippable frame

**How it showed.** Files as pzstd writes them were refused as "not in UTF-8".

**Cause.** Zstandard was known only by the magic number of a data frame, and pzstd puts a skippable frame first.

**Fix.** The sixteen magic numbers of skippable frames count too.

**Test.** `test_zstandard_may_begin_with_a_skippable_frame`.
