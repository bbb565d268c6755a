# Arrays and jsonb are bytes that sort as the values do

Arrays and `jsonb` must be stored, sent, hashed, sorted, grouped and spilled. Every one of those paths knows a handful of physical types.

| Option | Cost |
|---|---|
| Arrow's lists as a new physical type | a new case in storage, the wire format, every hash table, the sort and the spill files. Fastest subscripts. Not tried |
| PostgreSQL's text | no new case, but `{10}` sorts before `{9}`, and `{1.0}` differs from `{1.00}` |
| **Bytes whose order and equality are the value's** | no new case. Each function decodes what it needs |

We took the third. An array is its items, each a tag and bytes that sort as the element does. A `jsonb` is built alike, in PostgreSQL's order of kinds.
No line of storage, exchange, join, aggregation or sort changed for them.

## Equal values with different spellings
`{1.0}` equals `{1.00}`, and each must print as it was written. Numerics of no declared scale had that problem already, and end in bytes that
comparisons and the key hash leave out. An array has many such parts, so their spellings are gathered in one trailer behind the key. Most values have none.

## What it costs
A subscript walks the items before it, where DuckDB reads an offset. [1442](1442-arrays-and-json-against-duckdb.md) has the numbers.
Arrays have one dimension and start at 1. Tags are left free for other shapes, so those need no new format.

## How it was checked
`tests/sql/arrays.slt` and `json.slt` were recorded from PostgreSQL 15. About 10,900 random calls of the functions and operators ran on both, and gave no different value.
The query fuzzer has integer arrays, text arrays and `jsonb` as columns, keys and sets.
