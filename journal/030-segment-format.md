# Parquet files, read by our own page decoder

**Problem.** Segments must be checksummed, small enough that three copies of 69 GB fit on one test machine, and quick to
scan: the goal is DuckDB on its own tables. The plan was the `parquet` crate's writer and reader. Reading its source showed
that it checks page checksums but never writes them (`crc: None`, beside a TODO), so we needed an index of our own anyway.

## Options, measured
One shard of a 16-node Larkspur (one row in 80: 30,161 orders, 90,160 line items), one thread, warm page cache, best of 30,
on a machine that was busy with other work. The library kept its default row groups and pages, had its footer cached, and
verified no checksum; ours verifies every page. The program is `crates/storage/examples/compare.rs` in commit 9cc7a39.

| | bytes a row: orders | line items | write, ns a line item | read, ns a value: `order_id` | `product_id` | `quantity` | `unit_price` | `ship_mode` | `attributes` (700 B) |
|---|---|---|---|---|---|---|---|---|---|
| library, plain | 841 | 50.3 | 104 | 0.9 | 0.5 | 0.5 | 1.4 | 6.8 | 163 |
| library, dictionary | 817 | 14.3 | 245 | 3.4 | 2.9 | 1.1 | 3.0 | 4.9 | 167 |
| and snappy | 125 | 12.2 | 263 | 6.0 | 3.1 | 1.2 | 4.2 | 4.7 | 227 |
| and lz4 | 108 | 12.2 | 258 | 6.1 | 3.2 | 1.1 | 3.7 | 4.9 | 295 |
| and zstd | 71 | 10.0 | 297 | 7.3 | 6.2 | 1.9 | 6.4 | 5.4 | 276 |
| **ours** | **64** | **9.3** | **83** | 1.1 | 1.2 | 1.1 | 1.1 | 5.7, later 3.3 | 235 |

Plain integers read twice as fast as ours, but plain files are 5 to 13 times larger, on disk, in the page cache and on the
wire when they are copied. The library with delta encoding was not measured.

## What we chose
- Integers, dates and decimals of up to 18 digits are bit-packed differences when that saves a quarter, and plain otherwise.
- Strings use a dictionary while it pays. Otherwise they are lengths and then bytes, which is nearly Arrow's own form. Only
  strings that average over 32 bytes are compressed, with zstd: on them lz4 and snappy read no faster and took half as much again.
- All of these are standard Parquet encodings. DuckDB read a segment of orders and found the same rows, PyArrow read it, and
  a test reads every type back with the library. The library still writes the page headers and the footer.
- Our index lies before the footer, with each page's place and CRC and each chunk's bounds. The manifest has the index's
  CRC, so a whole file in the wrong place is noticed too. A scan never parses Thrift.
- A row group is one batch, 8,192 rows, so that it is the one unit of pruning, decoding and sharing among lanes. A column of
  it decodes in about 10 µs, so pages have no bounds of their own. Pages that hold no surviving row are not read.
- A condition on one dictionary column runs once for each entry. This was reasoned, not measured.

The price is about 400 lines of encoders and decoders, and that we read only our own segments, not any Parquet file.

## Wrong guesses
- We expected differences to decode at about 0.6 ns a value, and they take 1.1. The profile blames the running sum, not
  the unpacking or the checksum. Summing in a loop of its own made it worse (1.3), and two independent sums changed nothing
  (1.1). Both were dropped. Parquet has no frame-of-reference encoding, which would need no sum at all: that is the next thing
  to weigh against staying Parquet, if scans turn out to be the bottleneck.
- We expected Arrow's `take` to be good enough for dictionary strings. It calls `memcpy` for each value. Copying 16 bytes
  whatever the length took `status` from 8.8 to 3.5 ns a value and `ship_mode` from 5.7 to 3.3.

Small replicated tables are not kept decoded in memory. At these speeds a table of a thousand rows costs microseconds.
