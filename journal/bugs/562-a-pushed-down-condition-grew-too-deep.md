# A pushed-down condition grew too deep

**How it showed.** A query of 50 WITH queries, each within all limits, ended its coordinator, or the workers of all nodes.

**Cause.** The planner writes a Map's expressions into a condition that it pushes through. It limited what one step adds, and not the depth of the result.

**Fix.** A condition that would become more than 300 deep stays where it is, so the query is answered. Conditions learned from held results now obey the same rule.
Behind that, `Expr::call` and `Expr::replace` refuse an expression deeper than 600 with 54001, and no stage deeper than 1,200 operators is sent.
The depth is computed and not stored, since rewrites change arguments in place.

**Test.** `a_condition_is_not_pushed_down_until_it_overflows_a_stack` in `tests/hostile/depth.rs`, and a unit test in `model/src/interrupt.rs`.

**Cost.** Making a call walks its arguments, while binding and planning. No time was measured. No format changed.
