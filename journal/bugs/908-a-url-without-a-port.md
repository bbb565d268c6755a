# A URL without a port

Found by: an independent tester of the operator's tools.

**How it showed.** With `--dsn postgresql://shardline@HOST/shardline`, `load`, `export`, `backup` and `restore` dialled port 5432. Their help promises `PGPORT`, or else 5433.

**Cause.** The library that parses a URL fills in 5432, so the tools never saw that the port was left out.

**Fix.** The port is put into the URL before it is parsed, for each host that has none.

**Test.** `a_url_without_a_port_takes_that_of_the_environment` in [files.rs](../../tests/files.rs). It failed before.

**Cost.** Whoever runs nodes on 5432 must now say so in such a URL. No format changed.
