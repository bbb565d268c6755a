# One conversion for every file

**The problem.** Four pieces of code turned a text into a value, and [each lacked something](bugs/2200-day-and-month-were-swapped.md).

**Options.** Adding the missing cases to each would leave four to keep alike. Printing every value of Parquet and reading it as CSV would be one path, but slow, and would refuse the double 3.0 in an integer column. Neither was built. Now every *text* goes through one function, and typed values of Parquet keep SQL's cast, with the same check of their printed form.

**The order of dates.** Only CSV could find it from other dates of the column. Refusing all such dates in Parquet would have broken American files, which were read rightly. So the search reads the column as text through the ordinary reader, in any format.

**Decimal commas.** `--decimal-comma` holds for strings of JSON and Parquet, and not for their numbers. In an array or a folder's name `1.5` and `1,5` are both read, since a spreadsheet writes neither place, and `1.234` is refused.
