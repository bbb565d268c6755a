# Three stalls that are left

Each is in the README's known issues, with a test that is expected to fail.

**A starved node's late errors.** Six starved nodes logged every wake of the CPU's probe, at a load of 330 to 410. Under a quota the thread that sleeps is often served first:
in three of them, most wakes of the first 13 to 16 seconds were less than 50 ms late. So the node learns late that it is starved, and then needs seconds to tell its clients.
Letting it give up after three long stops, also with prompt wakes between them, was tried and taken back: the logs showed no such pattern, and an error still came after 31.3 seconds.
The kernel's own count of the time for which a control group was throttled would be a better witness.

**A sync that hangs on one file.** Syncs could be counted as reads and writes are. But a segment's sync waits for the file system's journal and the probe's does not, so a disk that is merely busy would be taken for hung. This was not tried.

**Several nodes behind one link that loses large packets.** Any witness that answers a large packet clears the node, and its neighbours behind the link do. A vote among the witnesses could blame the sound side, so this was not tried either.
