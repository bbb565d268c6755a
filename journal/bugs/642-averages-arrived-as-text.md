# Averages arrived as text

**How it showed.** Since [636](636-a-scale-belonged-to-the-type.md), Flight and Parquet gave `avg(x)`, `round(avg(x), 2)` and `coalesce(sum(x), 0)` as strings, and the `sum()` of pandas concatenated them.

**Cause.** Their values carry their own scales, and an Arrow decimal has one for all. Before, they were decimals, and quotients were rounded to 18 places.

**Fix.** `expression/src/places.rs` works out from the query how many places a result can have. If that is known, it becomes a decimal of that scale. A quotient's places depend on its size, so it becomes
a `decimal(38,24)`, which holds PostgreSQL's digits of any between 1e-8 and 1e14. The coordinator converts the finished answer, and a value that does not fit is error 22003, so a wrong estimate cannot drop a digit.
The setting `shardline.decimals` asks for this. Flight sessions start with it on, and a Parquet export sets it. Backups do not, and are as they were.

**Tests.** `test_averages_quotients_and_roundings_are_decimals_that_drop_no_digit` in `tests/clients/test_adbc.py`, and `test_computed_numerics_are_exported_as_decimals_or_not_at_all` in `test_files.py`.

**Cost.** A very large or very small quotient, which came as text, is now an error until it is cast. A plain `numeric` column, a variance, a power and a product of quotients are still text.
To list a view with a computed numeric over Flight, the view is bound. No format changed, but `shardline export` to Parquet needs nodes that know the setting.

**Not chosen.** A 256-bit decimal would hold more, but many readers of Arrow and Parquet have none. A double would drop digits silently.
