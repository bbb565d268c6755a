# A list without a header lost a row, or was refused

**How it showed.** Random tables were exported and loaded again with `--no-header`. A table of one column was refused with "extra data" if its first value had a `;`, a `|` or a tab.
A first row `sep=;` was dropped without a word. b0da9c4 loads both.

**Cause.** The search for the delimiter takes the first line for the names of columns, in which such characters are rare. In values they are common.

**Fix.** No delimiter is looked for if a file has no header and its table has one column. A first line `sep=;` of such a file can be read in two ways, so the load asks for `--skip 1` or `--skip 0`.

**An older fault of the same kind.** A byte order mark at the start of the first value was taken for the file's, and dropped. An export now puts another before it.

**Test.** `a_list_without_a_header_keeps_what_looks_like_a_delimiter` in [files.rs](../../tests/files.rs).
