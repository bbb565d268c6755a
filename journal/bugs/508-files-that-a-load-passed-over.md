# Files that a load passed over

**How it showed.** A load of a folder succeeded without a link whose target was missing, and without a file called `store#12`.

**Cause.** The listing of `object_store` drops both, and it cannot open such a name.

**Fix.** Local files are listed, read and written by `loader/src/local.rs`. It takes any name, and fails on a link to nowhere, a circle of links or a pipe.

**Test.** `whole_loads::odd_names_are_loaded_and_a_link_to_nowhere_is_refused`.

**Cost.** None that was measured.
