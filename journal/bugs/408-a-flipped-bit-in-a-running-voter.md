# Damage in a running voter was passed on

**How it showed.** A bit flipped in the leader's file, and a voter that caught up from it answered wrongly for good.

**Cause.** redb verifies checksums only when it opens a file.

**Fix.** A checksum of each page is kept in memory and checked at every read, for the voter's file and for each node's copy, where it also shows a write that the kernel failed to carry out. A voter that finds damage stops, opens its file again, and rebuilds it if need be. It reads the whole file every ten minutes. The state that a voter receives has checksums while it waits on the disk.

**Test.** `catalog`: `a_bit_that_flips_while_the_file_is_open_fails_the_read_and_the_scrub`, `a_bit_that_flips_under_a_running_voter_is_not_sent_to_another`, `a_page_that_has_changed_in_the_file_is_an_error`.

**Cost.** A CRC for each page that is read or written, and 1 MB of memory for each GB of file.
