# Strangers filled memory through the Flight port

**How it showed.** Eight connections with no password took a node of 128 MiB to 535.

**Cause.** While a call waited for its login, `h2` queued its DATA frames. Each is a slice of a read buffer, so a frame of one byte kept 16 KiB alive.

**Fix.** `flight/src/intake.rs` lets `h2` read 8 KiB at a time. After each step the connection's own task copies every call's frames into a plain buffer, which the window bounds.
That holds after a login too. Before one, reading stops at 192 KiB. It stops and does not close, since an honest call may send data along with its password.

**Test.** `tiny_frames_of_a_call_that_waits_for_its_login_keep_no_buffers_alive` in `tests/hostile/strangers.rs`. The hostile fuzzer now sends HTTP/2 frames before a login.

**Cost.** One more copy of what is uploaded, and smaller reads. No time was measured.
