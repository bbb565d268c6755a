# Attacks that once failed, and the second to stop

**How it showed.** CI allowed hostile attacks three seconds to stop, where one is promised, and made none of the eleven that had once failed. Their seeds had come to draw other attacks.

**Fix.** CI allows one second again. The eleven are written out in `hostile/known.rs`, with the sizes, clients and endings that their seeds drew at adb05c9. All clients of each go to one node. CI makes them at 64 and at 128 MiB.
The fuzzer also has new kinds: COPYs of empty fields, repeated float and sort keys, a few long join keys, unions of many exchanges, padded rows, narrow writes to wide tables, and ingests that are cast. So the 200 seeds of CI draw other attacks than before.

The way in which an attack is judged has not changed. It counts the lesser of the clock's time and the node's CPU time, which a busy machine does not lengthen. These runs had a load of 100 to 650 on 32 cores, and none had a late stop.

| Build | Budget | Minutes | First seed | Attacks | Breaches | Highest peak | Slowest stop |
|---|---|---|---|---|---|---|---|
| 3799ac3 | 128 MiB | 40 | 9228000 | 1,228 | 0 | 112 | 0.56 s |
| 3799ac3 | 64 MiB | 40 | 9164000 | 1,242 | 1: [entry 602](602-a-sample-of-long-strings.md) | 65 | 0.39 s |
| with entry 597 | 64 MiB, 8 threads | 8 | 9300000 | 238 | 0 | 56 | 0.17 s |
| with 597 to 604 | 128 MiB | 3 | 1 | 200 | 0 | 109 | 0.30 s |
| with 597 to 604 | 128 MiB | 10 | 9600000 | 267 | 0 | 108 | 0.24 s |
| with 597 to 604 | 64 MiB | 15 | 9500000 | 398 | 0 | 59 | 0.32 s |
| with 597 to 604 | 64 and 128 MiB | 1 | `--known` | 26 | 0 | 56, 107 | 0.21 s |
| with 597 to 605 | 128 MiB | 16 | 9828000 | 451 | 0 | 112 | 0.38 s |
| with 597 to 605 | 64 MiB | 16 | 9764000 | 428 | 0 | 57 | 0.28 s |
| b11703a | 128 MiB | 2 | 1 | 200 | 0 | 112 | 0.38 s |
| b11703a | 64 and 128 MiB | 2 | `--known` | 39 | 0 | 54, 104 | 0.22 s |

No one build has had a whole hour. A run with `SHARDLINE_TRACE_STEPS` had two breaches, at 67 and 68 of 64 MiB, and one login hung. The same seeds hold without it (the third row), so we put those down to its backtraces.

**Two earlier sightings.** Seed 7000329, at 65 of 64 MiB, bound 65,535 parameters: [entry 592](592-parameters-before-their-room.md) mended that, and it now peaks at about 32 of 64. The outer join with 300 numeric columns is [entry 595](595-padded-rows-had-no-width.md).

**Cost.** About a minute of CI.
