# Two statements on derived tables were refused without reason

Each had been seen once. `check/reuse_fuzz.py` counts both codes as refusals of a random definition, so it went on.

**`DROP DERIVED TABLE IF EXISTS` gave 42P01.** After DDL on a base table, the leader drops the derived tables that have ended. An admin's DROP that had still seen one then came second, and its commit found no table.
Such a commit now does nothing, unless another table has taken the name, which is still 40001. A REBUILD is a drop and a create, so it now says that it expects the table. Otherwise it could bring back one that had been dropped.

**`DISTRIBUTED BY` gave 42P16.** This was taken for a race, and is none. The layout's columns went by their positions among the outputs, which were believed to be their positions among the keys.
But two outputs that a join makes equal are one key. So a later column was refused, or the table was silently distributed by its neighbour. No answer depended on that.
The planner now says which keys each output is made of.

Both have tests in `tests/derived.rs`.
