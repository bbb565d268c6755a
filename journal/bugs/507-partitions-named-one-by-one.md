# Partitions named one by one

**How it showed.** `shardline load sales lake/year=*` succeeded, and left `year` NULL in every row.

**Cause.** Only the folders below a source were examined, and not the source itself.

**Fix.** The named folder counts too. So does any folder on the way to a file, also through links, if the table has its column and the file does not.
A folder like `_day=1` is no longer taken for a hidden one.

**Test.** `whole_loads::a_partition_s_column_is_not_lost_however_it_is_named`.

**Cost.** To do without such a column, naming the files is no longer enough: the table must lack it too.
