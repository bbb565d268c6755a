# A view's constant meant the reader's table

**Found by** an independent test of dumps.

**How it showed.** A view that said `'t'::regclass` under `search_path = s, public` described `public.t` to other readers.

**Cause.** A view is stored as text, and only the names in `FROM` were bound to their relations.

**Fix.** A new view's text gets the schema in each such constant, also where a function takes it without a cast. Older views did not record what they meant.

**Wrong guesses.** We also made such a table one of the view's sources, so that a rename was followed. An independent test showed that `DETACH` then took the view for a reader, and that a dump kept the old name and so meant another table.
That part is undone, and the constant still follows no rename. The same test found that `has_table_privilege` and its kin take a text, so they are left alone.

**Test.** `a_views_constant_keeps_its_relation` in [restored_behaviour.rs](../../tests/restored_behaviour.rs).
