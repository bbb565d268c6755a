# A load guessed two-digit years

**Found by** an independent test of loads and lake tables.

**Symptom.** The birthday `01-Feb-65` became 2065, and the month `201101` became 2020-11-01, without a word.

**Cause.** The loader recognised the forms that it knew to be ambiguous, and gave all others to SQL's reading.

**Fix.** SQL's reader now tells which convention it has applied (`expression::convention_of`), and the loader refuses on that. So no form can slip between the two. A short year needs `--date-order`, and six digits `--coerce`.

**Test.** `a_year_of_two_digits_is_never_guessed` in tests/spellings.rs.

**Cost.** A time that is not in ISO form is parsed twice.
