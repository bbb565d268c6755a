# A restore forgot the order of keys and of tables

**Found by.** The first was a known issue. The test of random catalogs found the second, in 3 of 2,100.

**How it showed.** After a restore, dropping the key that a foreign key rested on succeeded, and dropping its twin failed. A default that draws from an older table was refused if that table had been rewritten.

**Cause.** Both depend on age. A backup listed keys by name in one statement, and tables by their present ids.

**Fix.** Of equal keys, the later ones follow in statements of their own, and a key is always younger than its twins, also within one transaction. Tables are listed by their origins.

**Test.** `a_foreign_key_rests_on_the_same_of_two_equal_keys` and `a_table_may_still_draw_from_an_older_one_that_was_rewritten` in [restored_behaviour.rs](../../tests/restored_behaviour.rs), and [the random catalogs](../../tests/catalog_answers/backups.rs).

**Wrong guess.** The first differences of the random test were its own: the original's session had changed its search path.
