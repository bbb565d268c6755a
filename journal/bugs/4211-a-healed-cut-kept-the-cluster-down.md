# A cut that had healed kept the cluster from answering

**Found by** a test on 400 nodes, and then shown on one machine with 320.

**Symptom.** After a fifth of the machines had been cut off for 40 seconds, nothing was answered for 15 seconds more, and joins then waited up to 70.

**Cause.** Waiting statements ran attempts that could not succeed, and old dials, searches for detours, dead connections and verdicts all came due at the heal. [4210](../4210-when-a-large-cut-heals.md) has the trace.

**Fix.** Statements wait for a replica without working, dials end with their callers, and the leader announces who is back.

**Tests.** `large_cuts` in the simulation, `a_dial_ends_when_nobody_waits_for_it_any_longer` in `transport`, and the two tests of a domain that was cut off in `health`.

**Cost.** One new request, from cluster version 10.
