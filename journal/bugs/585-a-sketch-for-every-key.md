# A sketch for each of thousands of keys

**How it showed.** One `FULL JOIN` on 3,000 to 4,000 keys took a node of 128 MiB to between 138 and 159, before it was refused.

**Cause.** A held result had a sketch of up to 12 KB for each key. Reports with them are merged on threads that work for no statement, and so never meet the ceiling.

**Fix.** At most 64 columns of a held result or a sample are sketched. The highest peak over those sizes is now 101 MiB.

**Test.** `hostile::widths::no_step_between_two_checks_is_longer_than_the_room_above_a_small_node_s_ceiling`: see [entry 590](590-long-steps.md).

**Cost.** Further columns keep their guessed estimates.
