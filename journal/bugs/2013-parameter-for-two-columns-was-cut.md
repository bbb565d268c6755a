# A parameter for two columns was cut to the first one's type

**Found by** an independent test of parameters.

**How it showed.** `INSERT INTO t (day, at) VALUES ($1, $1)` stored midnight.

**Cause.** The first cell fixed the type. PostgreSQL asks all cells at once, and refuses the statement with 42P08.

**Fix.** The wider type is taken where the narrower would drop something without an error. Refusing would have broken statements that worked, such as those for an integer and a bigint.

**Test.** `known_oddities::a_parameter_for_a_date_and_a_timestamp_keeps_its_time`.
