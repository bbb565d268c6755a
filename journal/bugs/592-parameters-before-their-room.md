# Parameters were made before their room was granted

**How it showed.** Clients that bound 65,535 parameters took a node of 128 MiB with 8 threads to 130.

**Cause.** Each session thread made all values of a portal, under no watch, and only then asked for their room.

**Fix.** The room comes first, and more than 16 KiB of parameters are read under a watch.

**Test.** `hostile::hoarding::a_portal_is_refused_before_its_parameters_are_made_on_each_of_many_threads`.

**Cost.** Nothing that we know of.
