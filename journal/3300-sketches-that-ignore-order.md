# Approximate aggregates whose answers do not depend on the order of the rows

## The problem

`approx_count_distinct` and `approx_quantile` must merge across nodes within the memory budget. The engine also assumes in
several places that an aggregate is a function of its rows: a replicated aggregation is computed on each node and must agree
(`is_repeatable`), a retried part of a statement may be divided otherwise, and results are reused.

## Options

| option | why not, or why |
|---|---|
| t-digest (DuckDB's choice) or KLL, from a crate | Their state depends on the order of the rows, and KLL's on chance. Each place above would need an exception, and a dashboard's figure would flicker. |
| DDSketch, from a crate | It ignores order, but its relative error is fixed. At 1%, all the times of one year, as seconds since 1970, fall into one or two buckets. |
| HyperLogLog from a crate | The bytes on the wire would follow the crate's version, and a rolling upgrade needs them fixed. |
| The HyperLogLog of `statistics` | It always allocates its registers, which is wrong for a million small groups. |
| Two small sketches of our own | Chosen. Each is about a hundred lines. |

None of the crates was built or measured. They were ruled out by these properties.

**Distinct values:** the hashes themselves up to 1,024, and then 2^14 registers. The test finds it within 3% from 1,025 to
2,000,000 values. On 9,000 integers it says 9,038.

**Quantiles:** a histogram over the high bits of the doubles. It drops the fewest bits that leave at most 2,048 buckets in use.
That number is a property of the set of values, so any order of insertions and merges ends in the same bytes, which a test
checks. Each bucket keeps its least and greatest value. For uniform, narrow (1.7e15 plus up to 1e6), exponential and
two-tailed values, the rank of the answer is within 0.001 of the wanted one. Its weak case is a narrow cluster among more than
2,048 values that are spread widely: the cluster then shares one bucket, and only the bound on the value holds.

## The aggregates that needed no new state

- `max_by` is a maximum of bytes: the key and the value as two items of an array, whose encoding already sorts rightly for
  every type. So it splits, spills, rolls up and slides as `max` does, and ties do not depend on the nodes.
- `any_value` is a minimum. "The first seen" would be cheaper, but not repeatable.
- `median` uses the ranking of `percentile_cont`.

## A wrong guess

The count was first finished by a strict function. A correlated subquery without rows leaves the sketch NULL, and so gave
NULL for 0. A comparison with DuckDB found it before it was merged.
