# A default took its column's collation

**Found by** an independent test of dumps.

**How it showed.** `c text DEFAULT 'x'::text COLLATE pg_catalog."C"`, as `pg_dump` writes it, made a column without the collation. With `NOT NULL` before `COLLATE`, the table was refused.

**Cause.** The default was read as a whole expression, and `COLLATE` as its operator.

**Fix.** The reader gave back a final `NOT NULL` already, and now does so for `COLLATE` too, in either order. A stored default that ends in a `COLLATE` of its own is printed in parentheses.

**Test.** `a_collation_after_a_default_is_the_columns` in [restored_behaviour.rs](../../tests/restored_behaviour.rs).

**Cost.** An older backup of such a table now restores with the collation that its dump meant.
