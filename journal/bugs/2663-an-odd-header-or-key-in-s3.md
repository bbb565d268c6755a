# An odd header or key in S3 failed a read

**Found by.** An independent test of locations.

**How it showed.** An object with an accent in `Content-Disposition` could not be read. A key with `//` failed every pattern in its folder.

**Cause.** `object_store` fails a request for a header that is not ASCII, and a whole listing for a key that is no path.

**Fix.** Our HTTP client drops such headers, and marks such keys in the listing (`files/src/odd_keys.rs`). A statement fails only if it would read a marked key, or if its pattern matches the name without the odd part.

**Test.** Those of `odd_keys.rs` and `s3_client.rs`.
