# The mark of our files

**The problem.** `,,` is our row of NULLs and a spreadsheet's empty row. No reader can tell them apart by those bytes.

**Options.** A mark within the file, such as needless quotes in the header or another line end, changes what scripts and PostgreSQL get from every export. A manifest exists only for folders. Neither was built. Objects in S3 already carry our metadata, and a local file now gets an extended attribute with its checksum, so that a file that was saved over does not pass.

**What is left.** A copy without the attribute, or a file system that has none, is refused as before, with the option that settles it.
