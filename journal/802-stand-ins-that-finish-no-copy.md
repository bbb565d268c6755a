# A write fails late if its stand-ins finish no copy either (open)

**How it showed.** It is what [398](398-a-late-error-for-a-write-without-a-majority.md) left. Of four nodes, three answer probes but finish no copy. After 30 seconds the write has not failed yet.

**Cause.** It waits 20 seconds for its replicas, and then 30 for each stand-in, one after the other, and begins no new try after a minute. Nothing is confirmed meanwhile.

**Not fixed.** The search would have to end within 10 seconds, with two commits and two whole copies. That would fail writes that sound stand-ins on slow disks can save. No fix was tried.

**Test.** `a_write_fails_in_time_although_its_stand_ins_finish_no_copy_either`, in `shards`, which is expected to fail.
