# A write fails late if its stand-ins finish no copy either

**How it showed.** It is what [398](398-a-late-error-for-a-write-without-a-majority.md) left. Of four nodes, three answer probes but finish no copy. After 30 seconds the write has not failed yet.

**Cause.** It waits 20 seconds for its replicas, and then 30 for each stand-in, one after the other, and begins no new try after a minute. Nothing is confirmed meanwhile.

**Fix.** See [830](830-one-limit-for-all-stand-ins.md), which also has the test and the cost.
