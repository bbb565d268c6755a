# A parameter was cut to a date

**How it showed.** `SELECT $1::timestamp .. WHERE day < $1` showed midnight for noon.

**Cause.** The first use of a parameter gives its type, and we bound WHERE before the select list, and the left side of an IN before its subquery. Parameters were left out of a
list's common type, and `date($1)` was taken for a cast.

**Fix.** All four follow PostgreSQL.

**Test.** `protocol::a_parameter_is_not_taken_for_a_date_where_postgres_keeps_its_time`.

**Cost.** Nothing that we know of.
