# A view's constant meant the reader's table

**Found by** an independent test of dumps.

**How it showed.** A view that said `'t'::regclass` under `search_path = s, public` described `public.t` to other readers.

**Cause.** A view is stored as text, and only the names in `FROM` were bound to their relations.

**Fix.** A new view's text gets the schema in each such constant, also where a function takes it without a cast. A table that is named so is one of the view's sources, so renames, drops and backups know of it.
Other relations go by the qualified name: a view among its own sources would be a cycle, and no sequence or key can be a source. Older views did not record what they meant.

**Test.** `a_views_constant_keeps_its_relation` in [restored_behaviour.rs](../../tests/restored_behaviour.rs).
