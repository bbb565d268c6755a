# A full disk was reported as an internal error

**How it showed.** In a soak, a COPY onto a disk at its reserve failed with XX000, `Parquet error: fail to get inner writer`, and not with 53100.

**Cause.** Parquet's writer buffers its output, and turns an error in its last flush into text. That happened when the disk filled within a segment's footer.

**Fix.** Parquet is told of no I/O error. Its sink keeps the first, and the segment's writer returns that. No other library writes to a file of ours:
spill files and spools have their own format, and exports, CSV and Arrow IPC are encoded into memory first.

**Test.** `a_disk_that_fills_at_any_byte_of_a_segment_is_reported_as_full`, in `storage`.

**Cost.** None.
