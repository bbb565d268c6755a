# A long COPY stayed on its own full disk (mended in part)

**Found by** an independent test of faults, and left by [2217](2217-a-copy-failed-when-its-nodes-disk-filled.md). A `COPY` failed with 53100 when the disk of its own node filled, although all others had room.

**Cause.** That disk keeps the rows for another attempt. Once it is full they stay in memory, up to a quarter of the pool, and are then let go. The attempt ran on until one of its own segments met the full disk, and by then it could not start again.

**Fix.** When the rows cannot be spilled and the disk would take no segment either, the attempt is dropped at once, and the next does without that disk.

**Not chosen.** To start again whenever spilling is refused. Spill files are refused while segments still fit, and the first attempt's segments stay until the transaction ends. On disks that are all tight, that would fail loads which now succeed.

**Left.** So a disk that fills slowly still fails such a `COPY`. And on a busy machine, 2 runs of 8 failed in the second attempt, for lack of room for a spill file on the same node.
By reading, that is a sender's, whose receiver is slow. It cannot simply wait instead, since spilling is what keeps exchanges from deadlock.

**Tests.** [filling_disks.rs](../../tests/filling_disks.rs) demands the new start, and reports both cases that are left as known bugs. At first it demanded success, and so failed now and then.

**Cost.** One `statvfs` for each batch that is not spilled. No format changed.
