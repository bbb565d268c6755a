# A name was taken for a varchar

**Found by** a tester's comparison with PostgreSQL.

**How it showed.** `'a '::name = 'a'::char(3)` was true. A prepared `nullif($1, relname)` failed with "cached plan must not change result type".

**Cause.** Two rules of typing knew of `text` and `varchar`, but not of `name`.

**Fix.** A name meets a `char(n)` as text, and `nullif` of an unknown and a name is a name.

**Test.** `catalog_details.slt`.
