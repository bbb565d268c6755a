# A COPY that outlives a worker

**Problem.** Every other statement runs again when a node fails. A COPY could not, since the client sends its rows once.

## Options

- **Fail.** What we had. Even a COPY that began just after a node died failed, because nobody knew yet.
- **Send again only what the dead node had.** Reasoned about: it needs the same copy of the rows, and accounts of who has saved what.
- **Keep the parsed rows on the coordinator's spill disk, and run the write again.** Chosen.

A COPY already ran in turns, to give its slot back. A turn now also ends after 4 GiB, which bounds the disk that it takes. When the
spill quota runs out the rows are no longer kept, and the COPY goes on as it did before.

## Measured

CPU time of one node that parses and writes, five runs each, on an overloaded machine. "Not kept" is a spill quota of 1 KiB.

| CSV | kept: median (range) | not kept |
|---|---|---|
| 3 million narrow rows, 67 MB | 1,010 ms (880 to 1,260) | 870 ms (740 to 1,110) |
| 300,000 wide rows, 190 MB | 860 ms (660 to 960) | 720 ms (660 to 900) |

So it costs about a sixth more CPU, though the ranges overlap. We had hoped for less. A cluster also routes the rows and writes three
copies, so its share should be smaller there; that was not measured, and neither was a slow disk.
