# A whole frame that was repeated, left out or overtaken passed its checksum

**How it showed.** By reading, and then in a test of the transport: a call whose pieces were repeated, left out or swapped on the wire was served. No wrong answer of a query was produced.

**Cause.** Each frame's checksum covered only that frame. A small frame fills one packet, so a device that sends a stale buffer in place of a new one makes just this damage.
A stream of rows ends at its count, so a frame that came twice could have stood in for a later one. With TLS this could not happen.

**Fix.** The checksum is XORed with the number of frames that went before it in its direction.

**Test.** `whole_frames_that_are_repeated_left_out_or_swapped_end_their_connection`, in `transport`. `hostile::peers` spells out frames itself, and now numbers them, or only the first of each connection would be read.

**Cost.** The wire format changes. No byte is added.
