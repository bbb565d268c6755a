# Which state of the catalog decides a statement's rights

**Problem.** In an open transaction, memberships came from the newest catalog, policies and USAGE from the snapshot, and grants from both unless
the object was gone. The mixture allowed what no state had allowed (bugs 2151 and 2152).

| option | why not |
|---|---|
| Only the snapshot | A REVOKE would wait for the end of a transaction. |
| Only the newest | The statement is made of the snapshot's views and columns. A new member would read a view as it was before it was narrowed. |
| Always both | Sound, but a new membership has always held at once, as in PostgreSQL. |
| Fail with 40001 after any change | A GRANT or a DROP would disturb every reader. |
| Refuse whatever the newest catalog lacks | A tool that swaps a table and drops the old one would fail its readers. |

**Choice.** The newest catalog must allow the statement. If any object that it needs has changed since the snapshot, the snapshot must allow it too, with its own memberships.
The policies of both then hold together. A dropped object goes by its last definition, which the catalog keeps as long as a snapshot can read it.
If one commit changes its rights and drops it, no version has those. From cluster version 4 that commit leaves a mark, which is collected like any tombstone, and the object then has no grants.
A view has no id, so a rename is recognised by its text among the changes of the commit that dropped its name.

**Cost.** Once the catalog is ahead of the snapshot, a few more lookups of cached definitions for each table. Not measured.
