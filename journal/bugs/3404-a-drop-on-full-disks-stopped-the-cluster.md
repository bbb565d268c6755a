# A DROP on full disks, or a flood of wide tables, stopped the cluster

**Who found it.** An independent test of history.

**How it showed.** With only the reserve of 23 MB left, a `DROP SCHEMA` of 5,800 files took the last byte of every voter. Making and dropping tables of 900 columns did the same within 90 seconds.

**Cause.** A past state lists every file again and stores the definition twice, whatever the disks have left. It could be given up only after its entry was applied, and only its files were counted.

**Fix.** The leader gives each commit the voters' free space, and the state machine weighs it first ([3401](../3401-the-room-of-a-commit.md)). A state's definitions count as history when a disk is short. After 130 seconds and 1,700 wide tables, 105 of 400 MB were free, and no statement had failed or taken a second.

**Test.** `on_short_disks_a_drop_keeps_no_state_and_a_clone_is_refused`, `a_flood_of_costly_states_ends_and_leaves_room_for_a_cheap_one`, `only_what_makes_room_may_use_the_second_half_of_the_reserve`, and the random histories of `history_at_risk.rs`.

**Cost.** `Change::Decided`, about 55 bytes in each commit. On short disks a drop keeps no state, and a new table can get 53100. So can a drop that is too large for what is left.
