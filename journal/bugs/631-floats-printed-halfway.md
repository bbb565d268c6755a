# Floats that printed as a halfway number

**How it showed.** `1e23::float8` printed as `1e+23`, and as `9.999999999999999e+22` in PostgreSQL. Texts made from such floats differed.

**Cause.** Rust's shortest form may lie exactly between two floats, where it reads back by rounding to even. PostgreSQL never prints such a number.

**Fix.** `write_float` adds digits while the number is halfway.

**Test.** `tests/sql/rare.slt`. Before, it was an expected failure in `tests/known_answers.rs`.

**Cost.** A test for each float that is printed with an exponent. The meaning of a cast to text changed, so the `wire` format did.
