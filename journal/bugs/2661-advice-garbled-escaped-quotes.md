# The advice for quotes with backslashes garbled them

**Found by.** An independent test of loads.

**How it showed.** A file with `"said \"no\""` was refused with the advice `--quoting none`, which loaded the quotes and backslashes as text.

**Cause.** No option read such a file, and every misplaced quote got the same advice.

**Fix.** `--quoting backslash` reads it, and is advised where the failing field has `\"`. Outside quotes, Spark leaves a backslash as it is and MySQL doubles it, so a field there that has `\\` or ends in `\` is refused.

**Test.** `backslashes_are_named_and_can_be_read_as_escapes` in [csv/tests.rs](../../crates/files/src/csv/tests.rs). The test of where blocks end also runs with backslashes.
