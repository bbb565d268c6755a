# A function that was named like a cast lost its calls

**How it showed.** `int8('1'::text)` gave 1 although the user had a function `int8(text)`. `substring(3, 4)` did not find the user's `substring(int, int)`.

**Found by** an independent test of the fixes to SQL.

**Cause.** A type's name counted as a built-in function that takes any argument exactly. And the parser made every `substring(..)` an expression of its own.

**Fix.** As in PostgreSQL, a user's function with exactly the argument's type wins, unless PostgreSQL has a cast function of that name and type. Without `FROM` or `FOR`, `substring` is an ordinary name.

**Test.** `rare_queries_give_postgresql_s_answers`.

**Cost.** None. No format changed.
