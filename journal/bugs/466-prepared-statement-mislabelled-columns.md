# A prepared statement gave values under the wrong names

**How it showed.** After its table was rebuilt with the columns in another order, a prepared `SELECT *` gave the cost as the price.

**Cause.** Only the OIDs of the result were compared with the description that the client had.

**Fix.** Names and modifiers are compared too, and a change is 0A000. A modifier can follow from a parameter's value, so then the statement is described again to decide.

**Test.** `protocol::a_prepared_statement_fails_once_its_columns_have_other_names_or_sizes`.

**Cost.** A second binding for each run of a statement whose result's scale depends on a parameter.
