# The waits of 9 to 15 seconds, measured again

[626](626-the-promises-checked-again.md) left undecided why statements on sound nodes had waited that long. The same faults were run again on six real nodes, on the build before the entries from 710 on, at loads of 50 to 220 on 32 cores:
a starved node or leader, lost large packets on either, reads that hang on either, a frozen disk, a disk that hangs three seconds at a time, a full disk on either under a changing catalog, and a node without file descriptors.

Of about 38,000 requests, none on a sound node failed or waited more than 7.7 seconds, and only two waited more than 7. So those waits did not come back, and the overload is their likely cause.
The one fault that broke a promise was a star of links after a ring ([715](715-detours-that-outlived-their-relays.md)).

Statements on sound nodes had also lost their connection, in steps that ended no process. In a run of the same seed, each of 109 lost connections was to a node that had been killed, had lost power or had been drained
since that session's last request, or just before it. Some clients leave a transaction idle for 150 seconds, and so notice only many steps later. That is no bug.

A run of 900 seconds of mixed faults, with the fixes of 710, 714, 715 and 717, then had 61,239 requests under 43 faults, and no breach of any time, at loads of up to 700.
