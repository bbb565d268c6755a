# Case within brackets

**How it showed.** `'É' ~* '[é]'` was true. Under the C collation only ASCII has case.

**Cause.** The library folds all letters, and we turned that off only outside brackets.

**Fix.** A bracket with a member beyond ASCII is matched with case, after the other case of its ASCII letters has been added.

**Test.** `tests/sql/rare.slt`. Before, it was an expected failure in `tests/known_answers.rs`.

**Cost.** Each such bracket is compiled once more. The meaning changed, so the `wire` format did.
