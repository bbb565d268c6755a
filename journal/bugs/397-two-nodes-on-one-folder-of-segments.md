# Two nodes on one folder of segments deleted each other's files

**How it showed.** On real processes, with the `shards` of four new nodes linked to one folder, as one script for all nodes of a machine might do. A minute after six tables were loaded, all six had lost data.

**Cause.** Only the node's directory was locked, and a folder's owner is checked only if it has segments. Each node's sweep then deletes the files of the shards that it has no replica of.

**Fix.** A node also locks its `shards`, and does not start if another has.

**Test.** `identity::two_nodes_do_not_run_on_one_folder_of_segments`.

**Cost.** None. NFS cannot lock a directory, so there the mistake is still caught only once the folder has segments.
