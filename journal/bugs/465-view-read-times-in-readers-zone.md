# A view read its quoted times by its reader's clock

**How it showed.** A view with `at < '2024-01-01'` had other rows in Tokyo than in New York, and its `'now'` kept moving.

**Cause.** Its text was bound again under each reader's settings.

**Fix.** A view that has such a literal stores the time and the zone of its creation, and literals are read by those. Casts and functions still follow the reader.
`shardline.definitions` carries them as `WRITTEN AT .. IN ..`.

**Test.** `tests/sql/corners.slt`, `backup::computed_numerics_and_the_times_in_views_come_back_as_they_were`.

**Cost.** A view has one more field in the `catalog` and `wire` formats. An older backup does not say what its views meant, so they get the zone of the restore. `pg_views` shows the literal as written.
