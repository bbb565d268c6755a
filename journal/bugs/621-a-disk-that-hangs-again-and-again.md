# A disk that hangs for three seconds at a time stayed in service

**How it showed.** A statement on another node once waited 15 s. In the simulation, statements waited for each new hang, in all six seeds.

**Cause.** No probe waited the four seconds that make a symptom.

**Fix.** A disk that has kept a probe waiting for a tick is probed four times a second for the next ten. The second wait of two seconds within ten is a symptom. It is still compared with the peers' worst, so a disk that all share blames nobody.

**Test.** The simulation: `hung_disks::a_disk_that_hangs_again_and_again_is_left_out`.

**Cost.** Up to four syncs of one byte a second, on a disk that is slow already. A disk whose stalls all stay under two seconds is still only slow.
