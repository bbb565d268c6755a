# An admin with a long name could not be dropped

**Found by** an independent test of the tools ([930](930-small-things-of-clients-and-tools.md)).

**How it showed.** An early `shardline admin` stored a name of over 63 bytes, which no statement could name.

**Cause.** SQL cuts every name there.

**Fix.** A name that no role has means the role whose name is cut to it.

**Test.** `security::an_admin_with_a_name_from_before_the_limit_can_be_dropped`.

**Cost.** None.
