# A node that could not create files stayed up

**How it showed.** Its folders vanished. It never fetched a file again, and all data had two replicas for good.

**Cause.** Only a start made the folder for new files, and the probe only overwrote a byte.

**Fix.** The folder is made again when it is missing, and so is the file that names the owner of the segments. The probe also creates a file, and moves it to the last folder that refused one. A failure makes the node unwell.

**Test.** `copies::a_node_makes_its_folders_again_and_is_unwell_while_it_cannot_create_files`.

**Cost.** One small file is made and deleted every two seconds, without a sync.
