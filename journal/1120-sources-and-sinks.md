# A scan names a source, and each worker has its own sink

## The problem

A scan was a table's id and a list of shards, and the proof that a stage is complete counted shards. Three things that are planned read something else: files in an
object store, a table's changes between two versions, and system views. Each would have had to change `model/plan.rs`, `executor/pipeline.rs`, the coverage and the planner's
sampling, all in the same lines. `storage` also took a `plan::Scan`, and made up `TableId(0)` in three places to get one.

A job's streams were merged into one before its sink, so one thread sketched every held row and all of an ANALYZE.

## Sources

| Option | For | Against |
|---|---|---|
| A trait object in the plan | A source is one file | Plans are compared, cloned and sent. That needs a registry of types, which the test of the formats cannot see into. The validator would trust what a source says of itself. |
| An operator for each source | Nothing to cut now | Filters, runtime filters, sampling, progress and coverage are written again for each. |
| **An enum within the one scan** | The compiler lists every place that must decide something | Those places are in several files. |

The first two were not built. The splits to read are a field of the scan and not of the source, since pruning, sampling and `COPY .. PART` all choose splits without knowing what they are.
Splits and their nodes are a pure function of the source and the assignment, as the owners of shards already were. Sending each node its list would put thousands of ids into every plan on 400 nodes.

A replicated table does not fit: every node that scans it delivers all of it, and still counts its own shards as covered. That is as it was, and the type's comment says so.

## Sinks

A worker drains its stream into a `Report`, and the workers' reports merge by the code that merges the nodes'. So no sink needed a new way to combine its parts.

| Sink | Workers | Why |
|---|---|---|
| Held result | all, each with its own sketches, and one spool between them | A spool leaves as much memory as it takes. With one for each worker, 32 would take nearly the whole share, and 32 spill files. |
| ANALYZE | as many as fit in an eighth of its memory | A collector of 1,600 columns takes 26 MB. |
| Write | one | Any worker may get rows of any shard, so each would add a segment to every shard. Parallel writes must first deal the rows out by shard. |
| Answer | one | It may be ordered, and it takes frames that are not decoded. |

What the parallel sketches gain on a node with many threads was not measured. [Journal 1121](1121-metering-every-run.md) has the bytes and CPU of this change and that one together.
