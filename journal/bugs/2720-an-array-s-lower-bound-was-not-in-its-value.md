# An array's lower bound was not in its value

**Found by** a review of the known issues. [2014](2014-index-columns-were-counted-from-one.md) and [2304](2304-a-cast-int2vector-counted-from-one-after-a-subquery.md) had each mended some cases.

**How it showed.** `indkey::int2[]` printed without `[0:1]=`, equalled an array that starts at 1, and started at 1 once it was stored. An ordinary array counted from 0 if it took such an array's place in a recursion, or was appended to one that was NULL.

**Cause.** The binder inferred the bound for a whole expression or column. But it belongs to each value: one column can have both kinds, and `a || b` takes the bound of `b` only in the rows where `a` is empty.

**Options.**

| | |
|---|---|
| More rules in the binder | No rule can be right for a `CASE` or a `UNION ALL` of both kinds |
| Refuse to print, compare or store such an array | It would still need the inference, and drivers do cast `indkey` |
| The bound in the array's trailer | The trailer is left out of comparisons, so the two kinds would stay equal |
| A byte after the closing tag | An older build would read the elements, but the array would sort after its twin, where PostgreSQL has it before |
| **Another closing tag, one below the usual** | Chosen. It sorts as in PostgreSQL, and every array that was ever stored keeps its bytes, its order and its hash |

**Fix.** An array that starts at zero ends in the tag 3 instead of 4. The cast from `int2vector` writes it, and each function of arrays reads it. The text and binary formats write and read the bound, so `COPY` and backups keep it.
The binder's inference is deleted. Other lower bounds are still refused.

**Test.** `array_bounds.slt`, whose answers are PostgreSQL's.

**Cost.** A subscript looks at the array's last byte. A node of an older build cannot read such an array, which matters only if one is stored in the middle of a rolling upgrade.
