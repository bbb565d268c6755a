# The promises, checked again

Clients recorded about 167,000 requests under more than 220 faults, with each node its own process. Beside the faults of `check/` there were rings and stars of links, reads that hang,
two old or empty disks at once, and storms in which two faults were always in force. The machine's 32 cores had a load of 100 to 270, so the runs say more about safety than about time.

**What held.** No wrong row, no lost write, and no node over its budget. Every node that was called unwell had a fault.

**What was fixed.** A former voter was slow to start ([625](625-a-former-voter-waited-for-itself.md)).

**Open, and without a test.**

- With the disks of three of five voters frozen, three writes that began with the fault got their errors after 36 to 38 seconds. Another run had 39 to 40, and a third was in time.
  The likely cause is fixed ([627](627-a-hung-disk-passed-for-work.md)), but the fault has not been repeated since.
- In a ring and in a star of links, one of 912 and one of 1,255 statements failed with `rows came long before their plan, and were dropped`. Both came just after the links were back. That error names no node, so the statement is not tried again.

**Undecided.** Statements on sound nodes waited 9 to 15 seconds beside a node that was starved, lost large packets, had a full disk or hanging reads, or was out of file descriptors. That needs a quiet machine.
