# A page of LZ4 could expand 255 times

**Found by.** Reading. It was a known limit.

**Cause.** The library reads a frame of LZ4 to its end, whatever size the page's header gives.

**Fix.** We decompress the three formats that go by that name ourselves, up to the stated size. Brotli's decoder may fill its whole window first, so it asks for that room, and a window beyond the standard's 16 MiB is refused.

**Test.** `each_format_of_lz4_is_read_and_none_beyond_its_stated_size` in `crates/files/src/parquet/codecs.rs`.
