# A data directory that existed stayed open to everybody

**How it showed.** In a directory made beforehand with mode 755, any account could read the rows and the verifiers.

**Cause.** The node set the mode only of a directory that it created, and its files followed the usual umask.

**Fix.** It sets mode 700 at every start, and its umask to 077. It refuses an open directory that is sticky, as `/tmp` is, or whose mode it may not change.

**Test.** `a_directory_that_others_could_read_is_closed_at_the_start` in `tests/security.rs`.

**Cost.** A volume that is open and belongs to another account now needs a subdirectory as `--data`.
