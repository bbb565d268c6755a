# Floats between two shortest forms

**How it showed.** `100000000000000.125::float8` printed as `100000000000000.13`, and as `100000000000000.12` in PostgreSQL. So did a real such as 1/4096. Texts made from such floats differed.

**Cause.** Where two shortest forms are equally near, Rust takes the larger and PostgreSQL the even one. [631](631-floats-printed-halfway.md) mended another kind of tie.

**Fix.** `write_float` finds such a tie, and takes the even form if that reads back.

**Test.** `tests/sql/rare.slt`.

**Cost.** A multiplication for each float that is printed. The meaning of a cast to text changed, within the version of the `wire` format that 631 began.
