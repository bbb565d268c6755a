# Points between thousands, in two more files

**Found by** an independent test of the fixes to restores and loads.

**Symptom.** 3, 1.500 and 12.250 were still read with decimal points in a file of one column, and in a file with `;` that had codes such as `1.2`.

**Cause.** One column counted as separated by commas. Another column's point outweighed the delimiter.

**Fix.** A whole number in the column now decides both: a program that prints `1.500` for one and a half prints `3.000` for three.

**Test.** Two more lines of `a_point_that_may_stand_between_thousands_needs_an_option` in tests/spellings.rs.

**Cost.** Such files need `--decimal-point` if their points are decimal.

**Left as it is.** The same test found that a copy of an export is refused if it has `1.500` and, in a text, `31.01.2024`. The copy lacks the export's mark, so its bytes are as ambiguous as anybody's. Letting commas between the fields outweigh the date was tried and taken back, since it would misread a European file in silence.
