# A reset during a flood of the HTTP port (open)

**How it showed.** Seed 111 of `fuzz hostile`, in which 450 clients flood the HTTP port, once ended in "Connection reset by peer". The machine was busy with other work, and the nodes logged nothing about it. It did not show again in 60 runs of that seed.

**Found by** a run of CI.

**Likely cause, not confirmed.** The fuzzer's health check comes from the attackers' address. The listener keeps 64 connections and ends the oldest of the address that has most, so a burst of 64 can end one before it is answered.

**No fix was tried.** The listener could spare a connection for its first moments, but a health check would then wait in the backlog instead.

**Test.** Only that seed, which is unchanged and is not marked as expected to fail.
