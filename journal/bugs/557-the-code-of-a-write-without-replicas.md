# The code of a write that lacked replicas depended on which failed last

**How it showed.** With two hung disks and a third that could create no files, a simulation got 58030 where it demands 58000.

**Cause.** The write reported the last failure among its replicas.

**Fix.** If any of them was out of reach, that is reported. A first attempt let the test accept both codes. That eased the test, and was undone.

**Test.** `hung_disks::a_write_is_not_acknowledged_while_two_of_its_three_replicas_hang_and_too_few_can_stand_in`, in `simulation`.

**Cost.** None.
