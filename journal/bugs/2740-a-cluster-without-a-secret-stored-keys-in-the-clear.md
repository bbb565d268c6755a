# A cluster without a secret stored a location's keys in the clear

**How it showed.** `grep` found the key of an S3 location in the directory of a node that had been started without `--secret-file`.

**Cause.** [2399](2399-a-locations-keys-lay-on-the-disks.md) encrypts keys under the cluster's secret. Where there was none, or the cluster was below version 5, `files::seal` left them as they were and said nothing.

**Options.** A key that the cluster makes for itself would lie in the same directories, and hide nothing. A warning would leave the leak. Refusing costs the user one option at the start of each node, which a cluster that reaches a real store should have anyway.

**Fix.** `CREATE LOCATION` and `ALTER LOCATION` refuse keys with 55000 in both cases, before anything is proposed to the catalog. Locations without keys work as before, and so do keys that an earlier release stored.

**Test.** `security::a_node_without_a_secret_hides_a_locations_key`.
