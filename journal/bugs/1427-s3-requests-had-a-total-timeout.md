# S3 requests had a total timeout

**Seen.** Over a sound link of 6 Mbit/s, an export of 45 MB failed after minutes.

**Cause.** `object_store` allows a request 30 seconds in all. Four parts of 10 MiB at once need 11 Mbit/s for that, and each repetition starts from nothing.

**Fix.** A request now fails only when it moves no byte for 30 seconds. The library's read timeout would not do, since it does not see an upload move. So the body is handed to the socket in pieces of 64 KiB, each of which renews the deadline.
The kernel can hold 4 MiB of it unseen, so those are allowed the time that they take at 16 KiB/s.
