# A guessed type changes no value

**The problem.** `load --create` of a file with 10.5 and 20.0 made a `numeric(18,1)`. The next day's 19.99 was stored as 20.0, with status 0. Reading all rows of the first load had been thought enough.
Every guessed type had such a case: a `bigint` dropped the zero of `01234`, a `date` its time, a `timestamp` its offset and nanoseconds, and a `double precision` the last digit of a long id.
Parquet is no safer, since pyarrow takes a decimal's scale from the values at hand.

| Option | Gain | Price |
|---|---|---|
| Guess a plain `numeric` | Also covers `INSERT` and `COPY` | Only numerics. They are 5 to 25 times slower to compute with (docs/sql.md), and Flight gives them as text |
| Guess a larger scale | Simple | Only moves the limit, and prints zeros that nobody wrote |
| Mark guessed columns in the catalog | Tells exactly who chose | A new stored form, and SQL to carry it through backups. Tables that exist already have no mark |
| Widen the column during the load | No refusal | Columns cannot be retyped |
| Refuse every change in every load | One rule | Breaks loads that count on rounding to a declared `numeric(12,2)` |
| **Refuse a change for each type that `--create` can give** | Covers all types, and existing tables | Somebody who declared one of those types needs `--coerce` |

None but the last was built. To keep the guessed numerics apart, `--create` now gives 18 or 38 digits to other writers' decimals too, as it did for CSV. That also leaves room for a later, larger value.

One check serves both formats. It looks at a value's text, and Parquet's values are printed for it only where the cast is not known to be exact. Casting there and back was considered for Parquet, but
SQL's cast from a float to a numeric keeps 15 digits, so it would have refused numbers that fit. A float "keeps" a text if it prints as that text, either shortest or with as many digits:
otherwise `0.10000000000000001`, which `%.17g` writes, would be refused.

**What is left.** `INSERT` and `COPY` into such a table round as SQL says.

**Beside it,** two Parquet files with a `bigint` and a `decimal(5,2)` made a `numeric(5,2)`, because "widens to" was borrowed from the planner, where an overflow counts as no change.
The type now has the most digits that either has on each side of the point.
