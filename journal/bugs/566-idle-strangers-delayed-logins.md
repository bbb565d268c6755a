# Idle strangers kept others from logging in

**How it showed.** After 1,000 silent connections from one address, a Flight login from another gave up after 20 s.

**Cause.** A full lobby stopped accepting while it waited out half a second of grace. So it took 32 connections a second from the kernel's backlog, in their order.

**Fix.** The lobby, on all three ports that have one, always accepts. Connections without a place stand in a line of its own, unread. The next place goes to the address that holds fewest,
and among equals to the newest, so a crowd from many addresses delays nobody who comes after it. The console now also closes the oldest connection of the busiest address, and not the oldest of all.
We did not close newcomers of the busiest address at once: a pool of honest clients on one machine looks just like that.

**Test.** `a_flight_client_does_not_wait_behind_the_silent_connections_of_another_address` in `tests/hostile/strangers.rs`, and the unit tests in `transport/src/lobby.rs`.

**Cost.** When the line is full, or after the lobby's patience, a connection is closed, where the kernel used to hold it. A lobby and its line hold at least 768, if the descriptors allow.
