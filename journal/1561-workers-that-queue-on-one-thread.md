# Workers that queue on one thread

**Problem.** One node of 32 threads took about DuckDB's CPU, and waited 1.5 to 1.7 times as long. We found two ways in which its workers took turns.

## The task that was woken last

Tokio keeps the task that a thread has woken last in a slot from which no other thread steals. A worker that releases a lock wakes the next, which then owns the lock, and cannot run until the first has
finished its batch and asked again. Once workers queue, they stay on one thread. That pattern was in every held result, every exchange's reader, and the channel into a join's build.
We found it by reading, and **its gain was not measured apart**. Scans hide it, since they yield after every row group.

| option | |
|---|---|
| Turn the slot off | The setting is unstable, and a short statement's messages gain by the slot. |
| Start an empty task, which pushes the woken one out | Used where a sort starts a slab. For a lock, each turn would then wait for a thread to wake. |
| **Yield after passing a lock to a waiter** | Chosen: `memory/src/in_turns.rs`. The whole queue takes its turns at once, and then spreads. It costs nothing when nobody waits. |

## Lookups, one segment at a time

Workers take row groups in order, so all of them reach a segment together. One looked the keys up in it, or built its index, and the others waited. TPC-H 17 and 19 then waited five times as long as DuckDB,
with five to seven cores busy. Now those workers take the next segments (`storage/src/scan/ahead.rs`).

## Measurements

One node of 32 threads on a quiet virtual machine with EPYC cores, with every answer checked. Geometric means of each query's median of three, in one run. **This was before the change to lookups, and before a sort's slabs
were pushed out of the slot**, neither of which has been timed on a quiet machine. In single runs on a very busy one, at scale factor 2, query 17 then waited 320 ms instead of 450,
query 19 as long as before, and a sort's busiest thread had 590 ms instead of 840.

| | wait before, ms | after | against DuckDB, before | after | CPU against DuckDB, before | after |
|---|---|---|---|---|---|---|
| TPC-H, scale factor 10 | 118 | 106 | 1.67 | 1.36 | 1.21 | 1.12 |
| TPC-DS, scale factor 5 | 79 | 77 | 1.53 | 1.37 | 0.86 | 0.82 |

DuckDB itself was 8 to 10% slower in the second run, which is half of the change in the ratios or more. The sum of TPC-DS's waits fell from 14.1 to 10.3 s. **The aims of 0.7 and 1 are missed.**
A query of TPC-DS keeps four cores busy as a geometric mean, and one of TPC-H 13. Some of the former run as point plans, on one thread.
