# A pack that was put back was not found

**Who found it.** An independent test of history.

**How it showed.** Files that were missing at a start were put back, as the error asks. The rows of packs stayed XX001 until a restart.

**Cause.** The folder of packs was read only at the start.

**Fix.** It is read again with each check of the names. A pack that is new, or has grown, adds the records that the node lacks. Nothing is deleted on that path, since the pack may be half copied.

**Test.** `a_pack_that_is_put_back_is_found_without_a_restart_even_while_it_is_copied`.

**Cost.** One listing of a small folder every 20 seconds.
