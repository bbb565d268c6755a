# A lone node's hung disk missed the 20 seconds

**How it showed.** By adding up: 2 seconds until the next probe, 16 of the hang, a tick, and then 2 seconds of grace for the statement make 20.5.

**Fix.** For a hang that needs no verdict, the grace counts from the start of the statement's wait.

**Test.** The simulation: `hung_disks::a_client_of_a_lone_node_whose_disk_hangs_is_answered_within_twenty_seconds`.

**Cost.** A disk that recovers after 17 or 18 seconds fails statements that used to survive.
