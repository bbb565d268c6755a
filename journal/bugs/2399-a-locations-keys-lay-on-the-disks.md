# A location's keys lay readable on the disks

**Found by.** It was a known issue, from the design of locations.

**How it showed.** `grep` found the secret key in the catalog's files.

**Cause.** [1420](../1420-files-are-a-source-of-the-nodes.md) reasoned that the cluster's secret lies on the same machine. But it is in `/etc`, and a copy of a data directory or a discarded data disk does not have it.

**Fix.** The coordinator encrypts the credentials before they reach the catalog, with ChaCha20-Poly1305 under a key derived from the cluster's secret. The seal covers the endpoint. It is one more entry among the settings, so no stored type changed. Older nodes could not open it, so it needs cluster version 5.

**Test.** `security::a_locations_key_is_not_readable_on_a_nodes_disk`, and `test_stored_keys_outlast_a_restart_and_open_only_with_the_clusters_secret` in [test_lake.py](../../tests/clients/test_lake.py).

**Cost.** After the cluster's secret is changed, an admin must give each location its keys again.

**Not chosen.** Encrypting older locations at the upgrade would only seem safe: their bytes stay in the Raft log, in free pages and in old copies of the disks. Such keys must be replaced.

**What no fix can reach.** A node starts unattended, so whoever has all of its files, the secret's too, can do what it does. A node without a secret has nothing but its directory.
