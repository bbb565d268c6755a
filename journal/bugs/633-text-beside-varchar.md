# Text beside varchar

**How it showed.** `coalesce('a'::varchar, 'b'::text)` was of type `text`, and is `character varying` in PostgreSQL.

**Cause.** We took `text` for the wider type. Each converts to the other, so PostgreSQL keeps the first, and it reads the `ELSE` of a `CASE` first.

**Fix.** `common_type` and `case` do the same. The result has no limit on its length.

**Test.** `tests/sql/rare.slt`. Before, it was an expected failure in `tests/known_answers.rs`.

**Cost.** Nothing that we know of.
