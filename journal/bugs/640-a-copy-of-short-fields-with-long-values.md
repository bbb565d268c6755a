# A COPY of short fields with long values

**How it showed.** Once numerics could be long ([636](636-a-scale-belonged-to-the-type.md)), a COPY of lines that say `1e4095` took a node of 128 MiB to 143 MiB before it failed.

**Cause.** Chunks are cut by their bytes, and each of these fields becomes 2 KB. The binary format is as short, so a restore would have done the same.

**Fix.** The parser ends a batch once its long numerics fill one, and goes on with the rest of the chunk when that batch has been delivered. Refusing the chunk would have made such a backup unrestorable.

The hostile fuzzer found the same in a list of 8,000 such literals, so their exponents now count towards the length of a statement (54001).

**Test.** `hostile::expressions::numerics_that_are_far_longer_than_their_fields_are_loaded_and_restored_within_the_budget`, which has such a list too.

**Cost.** A sum over the columns for each row, in tables that have a plain `numeric`.
