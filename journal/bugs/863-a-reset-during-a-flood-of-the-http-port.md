# A reset during a flood of the HTTP port

**How it showed.** Seed 111 of `fuzz hostile`, in which 450 clients flood the HTTP port, once ended in "Connection reset by peer", on a busy machine.
It did not show again in 140 runs of that seed, 80 of them four at a time on two cores. So the cause below is shown by a test of its own, and not by that seed.

**Found by** a run of CI.

**Cause.** Two things met.
- The listener keeps 64 connections, and aborted the task of the oldest to make room. If 64 more were accepted before that task had run, a health check was closed with its request unread, which is a reset.
- The kernel's backlog for the port was 128, so a part of the flood was dropped and sent again by TCP one second later: about 46 connections a run, by the kernel's counters. The fuzzer makes its health check one second after the flood begins.

**Fix.** An evicted connection gets one turn before it ends, and a request that has arrived is read and answered in one turn. The backlog is 1,024, as for SQL.

**Test.** `a_burst_from_its_own_address_does_not_end_a_health_check` pauses the node while a check and 100 other connections queue up. It got a reset in 20 runs of 20 before, and in none after.

**Not chosen.**
- To let up to 512 new connections wait outside the limit until their first bytes arrive (f4641a9). That also spares a check whose client is slow between `connect` and `write`. But the port then holds more than the 64 connections that it documents, which a test noticed.
  A wrong guess on the way: `readable()` does not say that bytes have arrived, since tokio assumes that a newly accepted socket is ready.
- The lobby of the other ports. It serves the newest first, so a check would starve behind a steady flood from its own address.

**What is left.** A check that has sent nothing by the time that 64 further connections have come from its own address is still evicted.
