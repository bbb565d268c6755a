# One statement overflowed the parser's stack

**How it showed.** `SELECT interval interval .. '1 day'`, 200 KB of it, ended any node. The right to read was enough.

**Cause.** `sqlparser` counts its recursion in four places only. INTERVAL, types and nested joins recurse past them. Chains such as `1 + 1 + ..` are built in a loop,
and our check of those followed a list of node kinds, so chains inside function calls added up.

**Fix.** Three checks, none of which names a construct. Before parsing, `sql/src/parse/depth.rs` refuses more than 300 open brackets, and more than 3,000 tokens in a
run without a separator. At each operator a visitor measures the whole left side. And `interrupt::poll` stops any work that has used 8 MiB of stack.

**Test.** `no_chain_or_nest_of_the_grammar_overflows_a_stack` in `tests/hostile/depth.rs`. The hostile fuzzer has templates of these kinds.

**Cost.** The left side of each operator is visited once more. An expression that is more than 300 deep on an operator's left is refused even if it would fold to a constant. No time was measured.
