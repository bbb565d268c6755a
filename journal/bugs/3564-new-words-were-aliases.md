# ASOF and QUALIFY were read as aliases

**Found by** an independent test of answers, and known before.

**How it showed.** `t ASOF JOIN u ON .. BETWEEN` gave every row, and `t QUALIFY (latest)` filtered nothing. `IGNORE NULLS` after an inner call was refused.

**Cause.** Only four operators counted as inequalities, and a bracketed name was always a list of columns. The parser library gives `IGNORE NULLS` to the nearest call.

**Fix.** Both ambiguous forms are refused in new texts. After an alias or a condition, `QUALIFY (name)` is the clause. `IGNORE NULLS` moves behind the bracket.

**Test.** `warehouse_syntax.slt`.

**Cost.** Such an alias needs `AS`.
