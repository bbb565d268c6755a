# The loader connects where psql would

**The problem.** With `PGOPTIONS='-c search_path=dev'`, psql's `t` is `dev.t`, and `load t --truncate` emptied `public.t`. `PGHOSTADDR` and `PGSERVICE` were ignored too.
And `--ca` was looked at only if the DSN had no `sslmode`, so spelling out libpq's default, `prefer`, sent rows in the clear.

**Options.** Linking libpq would give all its rules, and a C library to a binary that needs none. Reading service files ourselves means copying its order of search, which includes a directory that is fixed
when libpq is built: we could pick another service than the user's psql. So each variable that tokio-postgres has a key for goes through that library's own parser, and fills what the DSN left out.
Each other one that redirects libpq or makes it check more is refused by name.

**Test.** `files::libpqs_variables_are_heeded_or_refused_by_name`. Nothing was timed.
