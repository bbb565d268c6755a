# A prepared statement kept its declared types twice

**How it showed.** Only 13 statements with 65,535 parameters fitted the sessions' quota of a node of 128 MiB, where 16 and more had.

**Cause.** To be described again, a statement kept the list of types that its client gave, beside the list of its parameters, which has the same types.

**Fix.** It keeps a flag for each parameter.

**Test.** `hostile::hoarding::a_portal_is_refused_before_its_parameters_are_made_on_each_of_many_threads`, which had begun to fail.

**Cost.** None.
