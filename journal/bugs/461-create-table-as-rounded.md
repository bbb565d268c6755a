# CREATE TABLE AS made columns that rounded later rows

**How it showed.** After `CREATE TABLE .. AS SELECT 0::numeric AS share`, `SET share = 0.37` stored 0.

**Cause.** The scale of the expression became the declared scale of the column.

**Fix.** The binder follows which outputs are declared columns or casts (`bind/stored_types.rs`). Only those keep a scale that rounds. A quotient or a cast to
`numeric` makes a `numeric`. Anything else makes a `numeric(38, s) NOT ROUNDED`, which prints as before and refuses a value with more places, also from COPY and `shardline load`.
Plain `numeric` for all would have printed a sum of cents as 10.5.

**Test.** `tests/sql/stored_numerics.slt`, and the fuzzer's probes that store a value.

**Cost.** PostgreSQL stores such a value, and we give 22003. The `catalog` and `wire` formats have one more kind of numeric. A table in an older backup is restored with the
scale that it had there, since nothing says whether that was declared.
