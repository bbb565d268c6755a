# A load turned the sign of an offset

**Found by** an independent test of loads and lake tables.

**Symptom.** `--time-zone +02:00`, and the value `12:00 UTC+02:00`, gave 14:00 UTC. `--time-zone +0100` meant a hundred hours. `--create` read the span `14:30-15:30` after a date as an offset.

**Cause.** Both went to SQL's reading, in which they are POSIX zones and count westward.

**Fix.** In files and in their option, an offset counts eastward, also after `UTC` or `GMT`. After another name it is refused without `--coerce`. The coordinator spells the option as SQL does, so older nodes agree. A time that is followed by a minus and another of the same shape is text for `--create`.

**Test.** `an_offset_counts_eastward` in tests/spellings.rs.

**Cost.** Whoever had written `UTC+2` for two hours west must change the sign.
