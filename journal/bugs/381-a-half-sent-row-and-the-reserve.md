# The rest of a half-sent row could take the catalog's reserve

**How it showed.** By reading. What a slow client had not taken of a long row went to a spill file without a look at the free space.

**Cause.** No error can be sent in the middle of a row, so that write was exempt from the spill quota. It was exempt from the reserve too.

**Fix.** It leaves one and a half times the reserve: less than other spills, more than segments. If it is refused, the rest waits in the memory that the client is granted.

**Test.** `the_rest_of_a_row_leaves_the_reserve_too`, in `memory`.

**Cost.** One `statvfs` for each 32 KiB of such rows. With neither disk nor memory for a row that it does not read, a client loses its connection.
