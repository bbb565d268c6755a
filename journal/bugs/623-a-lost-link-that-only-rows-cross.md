# A lost link that only rows cross held shuffles for 15 seconds

**How it showed.** In a large cluster, shuffles waited until the kernel gave the connection up. The promise is 5 s.

**Cause.** A small frame is a one-way message. Once it is written its sender watches nothing, and its receiver knows how many rows are missing, but not whose.

**Fix.** A connection whose bytes the kernel has had to send again counts as waited on, so the usual ping, probe and detour follow. Eight count at a time, so that a crowded link is not flooded with probes.

**Test.** `a_one_way_message_that_stalls_is_found_lost_though_nobody_watches`, in `transport/src/tests.rs`.

**Cost.** Two system calls after a connection's last write. It works only on Linux.
