# One table kept `public` open after a restore

**Found by** an independent test of the fixes to restores and loads.

**Symptom.** After [3676](3676-a-restore-and-the-rights-of-schemas.md), one trial table in a new cluster made a restore drop the backup's `REVOKE` on `public`, without a word. And `--only` failed if the cluster lacked a role that only the table's schema named. No release had either.

**Cause.** Any object made its schema's present rights win, even where nobody had chosen them. `--only` kept the schema's grants, but makes no roles.

**Fix.** A `public` whose rights were never changed gets the backup's. Any other schema in use keeps its own, and the restore says so if they differ. A schema that names a missing role is made without its grants, which opens it to nobody.

**Test.** `a_table_in_the_public_of_a_new_cluster_does_not_keep_that_schema_open` and `one_table_comes_without_the_roles_that_only_its_schema_names` in tests/whole_backups.rs.

**Cost.** One query for each schema of the backup that is in use.
