# A load failed after its commit because it could not print

**How it showed.** With its output on a full disk or a closed pipe, `shardline load` saved its rows and ended with status 101 or 141.

**Cause.** `println!` panics.

**Fix.** `load`, `restore`, `backup` and `export` ignore errors of printing once their work is saved. Ctrl-C during a commit now says that its outcome is unknown, and after it does not fail a load; these two have no test.

**Test.** `tests/files.rs`: `a_command_whose_work_is_saved_succeeds_although_it_cannot_print`.

**Cost.** None.
