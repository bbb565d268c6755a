# A parameter was taken for a change of a prepared statement's result

**How it showed.** After [466](466-prepared-statement-mislabelled-columns.md), `SELECT coalesce(price, $1)` failed with "cached plan must not change result type",
though no table had changed. So did `CASE`, `greatest`, `lag`, `VALUES` and `UNION`, if the client left the parameter's type to the server.

**Cause.** To see whether the result had changed, the statement was described again, but with the inferred types of its parameters in place of those that the client gave.
An untyped parameter takes the column's scale and a `numeric` does not, so the two descriptions differed.

**Fix.** A statement keeps the types that the client gave, and is described again from those.

**Test.** `raw_client::a_parameter_with_more_places_than_the_column_beside_it_is_no_change_of_the_result`.

**Cost.** A few bytes for each parameter of a prepared statement.
