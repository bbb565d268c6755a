# A month of pandas was read as 648, and a wide decimal was refused

**Found by.** An independent test of loads.

**How it showed.** A `Period` column became a `bigint` of months since 1970. A `decimal(76, 38)` was refused, though a plain `numeric` holds it.

**Cause.** `columns::sql_type` looked only at the Arrow type that stores a period, and knew no decimal beyond 38 digits.

**Fix.** A period is refused with the column's name and two ways to convert it, in files and in Flight SQL. The wide decimal is a plain `numeric`.

**Test.** The last two of [test_values.py](../../tests/clients/test_values.py).

**Not chosen.** Converting a period. SQL has no type for a span, and fiscal quarters, weeks and business days would each need the calendar of pandas.
