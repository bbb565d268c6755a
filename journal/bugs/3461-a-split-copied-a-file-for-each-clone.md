# A split copied a file for each clone that had other columns

**Found by** an independent test of the core.

**How it showed.** After eight `ADD COLUMN`s on a table of 32 MB, two new nodes took the cluster from 95 MB to over 600, and five of the eight past states were given up for their room. With fourteen clones that had each gained a column, loads failed with 53100.

**Cause.** A split cuts a file under one table's definition, and writes that table's missing values and wider types into the pieces. So only tables with the very same columns could share them, and each other one got a cut of its own.

**Fix.** If the tables differ, the file is cut as it is stored: with only the columns that it has, and with the narrowest of their types. All can read that as they read the file. The holders are sent an ordinary definition, so older builds cut it alike.

**Test.** The simulation's `clones_and_states_with_other_columns_share_their_files_through_a_split`, which counts the files and compares every row.

**Cost.** The node that leads such a cut reads the file's footer first.
