# --without-views dropped the rights of sequences and types

**Found by** an independent test of the operator's tools.

**Symptom.** After such a restore they belonged to the restorer, and an `INSERT` got 42501. `--without f()`, as the manual writes it, was a syntax error.

**Cause.** The option listed what to keep, and forgot them. `--only` had a second, right, version of the same logic.

**Fix.** Both use `forget_rights_of_others`, which keeps the rights of whatever the manifest still makes. A name may end in `()`.

**Test.** `sequences_and_types_keep_their_rights_without_views` in tests/whole_backups.rs.

**Cost.** None.
