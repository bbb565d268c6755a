# A lookup dropped a key that hashed like another

**Found by** an independent test of joins.

**How it showed.** A left join by a point plan missed the bigint that hashes as NULL does, on the coordinators without a replica.

**Cause.** `encode_keys` removed repeated keys by their hashes.

**Fix.** It compares the values.

**Test.** `lookups::a_key_that_hashes_as_null_does_is_looked_up_beside_one`.

Every other use of a hash was read. Joins, groups, scans and claims of keys use one only to find candidates, and OIDs probe for a free number. `TextDigest` still stands for a view's text between two concurrent statements, with 64 bits: it is a stored format.
