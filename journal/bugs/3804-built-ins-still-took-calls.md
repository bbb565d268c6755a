# Built-in functions still took some calls of a user's

**Found by** an independent test of the fixes to SQL.

**How it showed.** A `varchar` went to the built-in `to_jsonb` and not to the user's `to_jsonb(text)`. `max(max(a), 15)` gave 42803, and a user's `unnest(text)` in `FROM` 42883.

**Cause.** Only exact arguments beat a polymorphic function, the number of an aggregate's arguments was ignored, and `unnest` has its own syntax.

**Fix.** Preferred types win too, an aggregate of one argument takes no other call, and `unnest` of what is no array asks the catalog. Names of casts and `substring` stay open.

**Test.** `function_calls.slt`, and for what is left `more_rare_statements_give_postgresql_s_answers`.

**Cost.** None.
