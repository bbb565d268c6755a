# A restore forgot a serial's options

**How it showed.** A serial column whose sequence had been altered came back with a step of one and no bounds.

Found by: an independent test of backups.

**Cause.** The backup wrote only the type `serial` and a RESTART.

**Fix.** It writes `serial4 SEQUENCE (options)` where those are not the usual ones. Backups that exist lack them for good.

**Test.** `a_serial_keeps_its_step_bounds_and_start` in [restored_behaviour.rs](../../tests/restored_behaviour.rs).
