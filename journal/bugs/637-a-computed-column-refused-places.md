# A computed column refused more places

**How it showed.** After `CREATE TABLE .. AS SELECT sum(amount) AS total`, `SET total = total * 1.1` failed with 22003. `pg_attribute` called the column `numeric(38,2)`.

**Cause.** Such a column had one scale, and since [461](461-create-table-as-rounded.md) refused a value rather than round it.

**Fix.** It is a plain `numeric`, which now keeps each value's scale ([636](636-a-scale-belonged-to-the-type.md)). As in PostgreSQL, a declared scale is handed on by a column, a cast,
and a `CASE`, `coalesce`, `nullif`, `greatest`, `least`, `VALUES`, subquery or `USING` that chooses among such. `USING` handed one on if either side had it, and later rows were rounded. `NOT ROUNDED` is read only so that older backups restore, and means `numeric`.

**Tests.** `tests/sql/stored_numerics.slt`, `backup::a_column_that_a_backup_calls_not_rounded_comes_back_as_a_plain_numeric`, and the fuzzer's probes that store a value.

**Cost.** Sums over such a column are about six times slower than over a declared one.
