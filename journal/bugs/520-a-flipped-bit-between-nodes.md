# A flipped bit between two nodes

**How it showed.** On a link without TLS, one flipped bit gave a query wrong rows, and an acknowledged INSERT saved wrong rows on all replicas.

**Cause.** Frames had no checksum. TCP's is weak, and may be computed over bytes that are already damaged. Without a secret, nothing vouched for the hello either, so a dialer could pass for another node.

**Fix.** Every frame ends in a CRC-32 of its head and payload. Its head also has a check byte, so that a damaged length is nearly always noticed at once, and not after a wait for bytes that never come. Without a secret the hello is followed by its CRC-32. A mismatch ends the connection, which statements and Raft already get over.

**Test.** In `transport`: `frame::tests::a_frame_with_any_one_bit_flipped_is_refused` and `tests::a_hello_that_is_damaged_on_its_way_is_not_believed`.

**Cost.** The wire format changed: 5 bytes for each frame, and 4 for a connection without a secret. The sum is computed under TLS too. Its time was not measured. The tests that spell out frames, or count their bytes, now include these.
