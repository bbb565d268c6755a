# Points between thousands were read as decimals

**Found by** an independent test of loads and lake tables.

**Symptom.** The quantities 3, 1.500 and 12.250 of a German spreadsheet became 3, 1.5 and 12.25.

**Cause.** Decimal commas were suspected only once a comma was met, and only by `--create`.

**Fix.** At the first number such as `1.500`, the reader searches the top of the file for signs (`files/src/csv/points.rs`), whatever the column's type and whoever chose it. A value such as `0.25` in the same column settles it. Dotted dates, decimal commas, or `;` without any decimal point, make it an error that names `--decimal-comma` and `--decimal-point`.
Refusing every such column would have stopped ordinary files of weights, and deciding it in `--create` alone would have missed existing tables.

**Test.** `a_point_that_may_stand_between_thousands_needs_an_option` in tests/spellings.rs.

**Cost.** A file with such a number has its first eight blocks read twice. A file with commas between its fields and no other sign is still read with decimal points.
