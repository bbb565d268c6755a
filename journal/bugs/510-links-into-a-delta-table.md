# Links into a Delta table

**How it showed.** A folder of links to the files or partitions of a Delta table was loaded, with the rows that the table had deleted.

**Cause.** Only the folders above the named source were searched for a log.

**Fix.** Those above each local file are too, both where it really is and where each link on its way lies.

**Test.** `whole_loads::a_link_does_not_lead_into_a_table_with_a_log`.

**Cost.** A few more system calls for each file.
