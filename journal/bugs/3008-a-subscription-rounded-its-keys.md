# A subscription rounded its keys

**How it showed.** The source's key was a `timestamptz`, and our column a `date`. An independent test found two rows taken for one, without an error. No release had this.

**Cause.** A change names its row by the source's key, which is read in our type.

**Fix.** The subscription stops at the table's first change, unless our type keeps every key apart or refuses what it cannot hold. The first copy is not refused, since the key is known only from the stream.
