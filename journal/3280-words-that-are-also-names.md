# QUALIFY, PIVOT, EXCLUDE and ASOF must stay ordinary names

**Problem.** Views and backups hold SQL text, and PostgreSQL reserves none of these words. So the tokenizer had taken the keyword from all four.
`FROM t qualify`, `FROM t pivot (a, b)` and `FROM t asof JOIN u` were accepted, with the word as an alias. Their meaning must not change.

| option | why not |
|---|---|
| Reserve the words, as DuckDB does | Stored views with such a name would stop binding. |
| Parse as before, and again with the keywords after a syntax error | Safe, but twice the work, and one statement could not have both a column `qualify` and the clause. |
| **Decide for each token, by what follows** (`parse/new_words.rs`) | Chosen. A word is a keyword only where the old grammar had a syntax error. |

Two cases remain in which both readings are valid.

- `FROM t QUALIFY (flag)` is an alias with a list of columns, as it always was. Any other condition, or an alias on `t`, is read as the clause.
- `FROM trades ASOF JOIN prices ON ..` is DuckDB's usual spelling, and in PostgreSQL a plain join of a table called `asof`. Tokens cannot decide this, so the binder does.
  If ON names `trades.`, which the alias would hide, it is an ASOF JOIN. If it names `asof.`, or has no inequality, the word is an alias.
  Otherwise a stored text keeps its old meaning, and a new one is refused with both remedies. This is the one accepted statement that now fails.
  Keeping the old meaning there would have given a DuckDB user every earlier price instead of the nearest, without a word.

A later use of an alias (`a + 1 AS b, b * 2`) is tried only after the name has failed as a column of every enclosing query, so it too only replaces an error.

**Wrong guess.** The parser library has an ASOF JOIN, but it is Snowflake's, with MATCH_CONDITION and no LEFT. The word is passed to it as GLOBAL, which may stand before any join.

**Views.** A renamed table is shown either as a subquery or with a list of aliases. The second shows added columns too, which `* EXCLUDE` and PIVOT would pick up. Such texts always get the subquery.
