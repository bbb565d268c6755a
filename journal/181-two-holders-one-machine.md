# Two holders on one machine

**Problem.** Found by reading. A write needs two of a shard's complete copies, and with three failure domains any two are on different
machines. But from the moment that a move completes the new copy until it drops the old one there are four, and those two are often on the
same machine. The drop waits for all wanted copies to be up, so with one of them down that state lasts. If the remaining copy then failed
a write, or was suspected and slow, the write was acknowledged from one machine alone.

## Options (only the last was built)

| Option | Why not |
|---|---|
| A true majority, three of four | A lost copy also counts among the four until it is dropped, so one more failure would stop writes to data that is safe. |
| Always two domains | A cluster of two domains could not write while one is down. |
| **Two domains, if the shard has extra copies and they span three** | Chosen. It asks of a moving shard just what holds for one at rest. |

The catalog refuses such a commit as stale, and the writer tops up another copy or fails with 40001.

## Seen and left

A copy that is still being filled may be dropped without a check. It could be the last to hold a segment only if every complete copy had
lost the file, and had not yet fetched it from there.
