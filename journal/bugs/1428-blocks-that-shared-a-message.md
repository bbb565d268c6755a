# Blocks that shared a message

**Seen.** Some exports and backups failed with "unexpected EOF in COPY data", with no fault. None gave wrong rows.

**Cause.** The client took at most one chunk from each message, which was enough while a message had one row. The format `columns` first had a message for each block. When blocks were then cut into messages of 16 KiB,
a short block could end in the same message as the one before it, and was still unread at the end.

**Fix.** The client takes all whole blocks before it reads on. The tests of files had all run on small nodes, where answers are not encoded ahead, so one now runs on large ones.
