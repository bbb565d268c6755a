# DROP OWNED left the grants on locations

**Found by** an independent test of the clients.

**How it showed.** After `DROP OWNED BY bob`, Bob still read and wrote the lake.

**Cause.** A location keeps its grants in its own record, which the statement did not visit.

**Fix.** An admin's `DROP OWNED` revokes them. Nobody else can change those grants.

**Test.** `rights::drop_owned_revokes_the_grants_on_locations`.

**Cost.** None.
