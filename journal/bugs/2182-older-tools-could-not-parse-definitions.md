# Older tools could not parse definitions

**How it showed.** The last release's `load`, `export` and `backup` failed on a new node at the word `IMPLIED`.

Found by: an independent test of the fixes.

**Cause.** The fixes for 2164, 2165 and 2175 changed the text that every client gets.

**Fix.** Only a backup asks for that form, as `'exact'`. The plain one gives a serial's options by `ALTER SEQUENCE`.

**Test.** `the_plain_definition_needs_no_words_that_only_backups_have` in [restored_behaviour.rs](../../tests/restored_behaviour.rs).
