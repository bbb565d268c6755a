# CSV as people save it

**The problem.** The loader read CSV by the rules of `COPY`, where a quote may open anywhere. So `12" x 5" board` lost its quotes. Files with semicolons, lone CRs or long names were refused,
and a title became the header, an empty row data, and `, ` a column of text. Into an existing table, `03/02/2024` was always the 2nd of March.

**The rule.** What the file shows is used. What it leaves open fails, with the line and the option that settles it.

- *Rows of bare delimiters* are what a spreadsheet leaves below its data, and also how we export a row of NULLs. Skipping them loses rows, and keeping them invents some. So they are refused, although our own exports may then need an option.
- *A title* is not skipped by itself, since a header with a gap looks the same.
- *The order of day and month* comes from the first date of the column that shows it. The file is read again for that, and only once such a date is met.
- *Tab-separated files* come with CSV's quoting, as ours do, or with none. A file with signs of both is refused.
- *Encodings* go through `encoding_rs`. Its usual reader replaces bad bytes with U+FFFD, which changes values, so the decoder is called directly.

## A library, or our own splitting

`csv-core` was built first (ec9feec). It does not say whether a field had quotes, passes over blank lines, and takes any misplaced quote, so each field had to be compared with its source anyway.
And only the parser knows where a row with quotes ends, so such files were split on one thread. That version also passed over errors of reading while it tried delimiters.

Its successor goes from quote to quote to cut blocks, and splits them in place on any thread. Its first form looked at each byte. Now it tests eight at a time, and ISO times skip the search for lost digits. Those two were not timed apart.

Two million rows of seven columns, 162 MB, or 168 MB with one quoted column. Client and one node of b0da9c4 shared four cores of a busy machine.
Each version ran in turn with b0da9c4's loader, whose figures are in brackets. Ranges of three runs, and of five for the last column.

| Seconds | `csv-core` | Byte by byte | Now |
|---|---|---|---|
| Load, no quotes | 1.12–1.23 (1.06–1.12) | 0.94–1.09 (1.01–1.03) | 1.06–1.24 (1.03–1.29) |
| its user CPU | 1.36–1.45 (0.89–1.04) | 1.04–1.14 (0.92–0.97) | 0.95–1.17 (0.97–1.16) |
| Load, quotes | 1.23–1.41 (1.05–1.09) | 1.00–1.08 (0.95–1.03) | 1.08–1.20 (1.08–1.24) |
| its user CPU | 1.62–1.66 (0.97–1.09) | 1.17–1.20 (0.93–1.01) | 1.06–1.20 (1.02–1.13) |
| Finding types, no quotes | 0.34–0.37 (0.22–0.23) | 0.20–0.25 (0.18–0.22) | 0.25–0.31 (0.24–0.26) |
| Finding types, quotes | 0.62–0.64 (0.20–0.31) | 0.24–0.29 (0.19–0.21) | 0.26–0.27 (0.19–0.22) |

So a load is as fast as before, with the checks of [1060](1060-a-guessed-type-changes-no-value.md). The first pass of `--create` is 8 to 32% slower by the medians, which adds 2 to 5% to such a load.

Cutting and splitting are two pieces of code that must agree, so a test compares them on every text of seven characters from six. Sixteen files of 40,000 random rows from Python's `csv` also loaded exactly.

**Left as they are.** `(7.25)`, `1,234.50` and `12 kg` make a column of text, and a spreadsheet's serial dates one of integers. A row of units is data. So is a row of totals whose label stands in a column of text.
