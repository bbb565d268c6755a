# Damage is noted on the node's own disk

## The problem

A node that found a damaged file kept that in memory until the catalog had heard ([970](bugs/970-damage-that-was-forgotten.md)). After a restart in between, the cluster counted three copies and had two, for up to a day.
A start looks only at each file's name and length. Damage that was found for another node's fetch, or for a release, was forgotten even without a restart if the one report failed.

## The options

| Option | Against |
|---|---|
| A new Raft command | `Step::Lose` is durable already. The gap is the time in which no command gets through |
| Read all files at each start | A restart would take as long as reading the disk |
| Start a pass of the scrub after each crash | The count stays wrong until the pass gets there, and each crash costs a read of the disk |
| Rename or truncate the bad file, so that the look at names finds it | A read can fail once on a sound file, which may be the last copy |
| An empty file as a note | A disk that takes no new file keeps no note |

We took the last, and built none of the others. The function that reads a whole file to judge it writes the note, and syncs it, before any fetch or report. The note goes when the file has been found sound or
fetched again, or with the sweep. The look at names, at each start and every 20 seconds, reads each file that has a note. So a stale note costs one read, and never writes off a sound file.
An older build passes over the notes, so no format changed. The cost is two syncs of folders for each bad file, and one failed `unlink` for each sound one that is read whole. It was not measured.

## Tests

`damage_that_a_node_has_found_is_reported_before_its_next_process_serves` in `shards` failed before. `damage_that_a_node_finds_while_it_is_cut_off_is_repaired_although_it_loses_power` is in
[the simulation](../crates/simulation/src/lost_data.rs). Its first version cut the node off before the query, and so the damage was never found: even in an open transaction, a statement first waits for a ticket from the leader.
