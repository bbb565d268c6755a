# Rows of totals

**The problem.** A total among the rows doubles every sum.

**Options.** Going by the label refuses a firm called Total. Going by the sum refuses 1, 2, 3. Dropping a row that has both loses data when it is chance. So a row that has both is refused, until `--totals` says which it is.

**Cost.** Blocks are converted on many threads and nodes, so none has the sums. Only a label in the file's first row or last four makes a reader go through the file again. Other files pay nothing.

**Our own exports.** A table may hold such a row. The export then puts the label in quotes, which no other reader minds. Where the header has none, they mark the row as data.

**What is left.** A total without a label, or with one in another language than the few that are listed, is data. It looks the same as a row of `ROLLUP`.
