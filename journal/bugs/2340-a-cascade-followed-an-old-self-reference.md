# A cascade followed an old self-reference

**Found by** an independent test of the fix for [2100](2100-a-self-reference-meant-a-namesake.md).

**How it showed.** `TRUNCATE public.staff CASCADE` still emptied `tenant.staff` if 7cc14ac4 had made that table.

**Cause.** The wrong target was stored, and looks like a deliberate one.

**Fix.** A key from before cluster version 4 is missing from `Properties::needs`. If such a key references a namesake, and its own table has columns that it could have meant, the cascade is refused with 0A000.
Naming both tables, or adding the key again, settles it. Two tables count as namesakes after a rename too, since their keys keep their names.

**Wrong guesses.** We had written that old keys cannot be told from new ones. They can, but any `ALTER TABLE` recorded all needs anew, so it now leaves out a key that is in doubt.

**Test.** `a_cascade_stops_at_an_old_key_that_may_mean_its_own_table` in [dependencies.rs](../../tests/dependencies.rs).

At first every restored key of this shape was in doubt, which an independent test of the fix found. A backup now marks a sure one with `NOT VALID`, which no earlier release wrote (`a_key_to_a_namesake_stays_deliberate`).

**Cost.** A deliberate key of this shape is in doubt if it is old, or comes from an older backup. An old key whose table 2c573293 has altered or restored passes for a new one.
