# Which small numerics are noise

**Problem.** [331](331-small-and-ill-conditioned-numerics.md) let any operand within 100 units of its last place underflow, if its scale was our choice.
That was meant for the difference of two ratios that are equal. But it also covered exact values: `1e-18` in a `numeric` column, divided by 7, was 0.
A probe found it, and the grammar was then changed to avoid the case, which was the wrong response. The grammar has it again, and has more rules that aim at it.

The value alone cannot tell an exact `1e-18` from a rounding error. All options but the last were only reasoned about.

| option | |
|---|---|
| Drop the exception | `100 * (new - old) / old` fails whenever a ratio has not changed but was rounded differently. |
| Make a difference zero when it is within the rounding error | Nothing later needs an exception. But `sqrt(1.00000000000000002) - 1`, which is right today, becomes a silent zero. |
| Look whether the operand is written as a subtraction | It is a plain column once it has passed through a subquery, a view or a sum. |
| **Let the type say how the value came about** | Chosen. |

The flag `floating` became `Accuracy`: declared, exact, rounded or cancelling. Only a sum, difference or remainder with a rounded term is cancelling, and whatever
is computed from that. Only such an operand can be noise. Any other small value is exact, since rounding it would have been an error. The loops
are unchanged, as the question is asked only of a result that has few digits.

Reading every place that changes a scale showed two more faults:
- `free + 1e-25` had 25 places, but counted as rounded. So the next addition, or an `INSERT`, dropped seven of them silently. Exact operands now keep their places.
- The exception was too narrow for its own purpose. `100 * (new - old)` makes 100 units of one, and the division then failed. It now covers 10,000 units.

**What is left.** A true difference below 10^-14 between rounded results is still taken for noise. docs/sql.md says so. Only a scale for each value would end that.
Review found two consequences for tables. `CREATE TABLE AS` keeps a column's accuracy, so it applies to rows that are inserted later too. And a rounding error that is
inserted into a declared `numeric` column counts as exact from then on, so dividing it is an error.

**`sum(exp(-x))` still fails when one term is tiny.** Letting the terms underflow and checking only the sum is not sound: a million terms of `4e-19` beside one of
`1e-13` give a sum that passes the check and is five times too small. With signed weights, a sum of zero could not be told from one whose terms had all been lost.
A sound check needs a count of lost terms in every accumulator and window frame. The error's hint names the two ways out, rounding each term and `double precision`.
