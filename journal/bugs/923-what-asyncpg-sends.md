# Parameters of open type, and a pool's reset

**How it showed.** With asyncpg, `lag(x, $1)`, `nth_value`, `ntile` and `generate_series($1, $2, interval '1 day')` failed with 42883. And every use of its pool raised 0A000, after the work was saved.
Found by: an independent tester of the clients.

**Cause.** The count was described as a `bigint`, which these functions then refused. Two ends of no type were taken for texts. The pool resets a connection with `pg_advisory_unlock_all()` and `UNLISTEN *`.

**Fix.** The count is an `integer` and the ends are `timestamptz`, as in PostgreSQL. The other two are accepted and do nothing, since no session can listen or hold such a lock. The function gives an empty text, for we have no `void`.

**Tests.** The two of `.._of_open_type`, and `test_the_text_with_which_asyncpg_resets_a_pooled_connection`, in `tests/clients/test_psycopg.py`. All failed before.

**Cost.** None.
