# UNDROP was refused over other objects' names

**Found by** an independent test of the fixes to UNDROP.

**Symptom.** `UNDROP` got 42P07 if a sequence that the table had drawn from, but not owned, had been made again, and 3F000 if that sequence's schema was gone. A partition that was renamed in the dropping transaction came back under its old name, or was refused for it.

**Cause.** Only an owned sequence was given a free name and the table's schema. A partition's name was taken from before the commit.

**Fix.** Any sequence gets a free name, and one without its schema stays away with its default. A partition keeps the name that it had at the drop.
That alone gave two partitions one name, if one had taken over the other's in the dropping transaction, as a second test showed. They then keep the names from before it.

**Test.** `what_a_table_drew_from_or_once_called_its_partitions_does_not_keep_it_away` in tests/undrop.

**Cost.** None.
