# A line of JSON took a node's memory

**How it showed.** The independent test wrote a Delta commit of 6 MB with one long list of `{"a":0}`. A node of 128 MiB reached 519 MiB before it failed the statement. A commit of no bytes was passed over in silence.

**Cause.** We asked for sixteen times a text's length before parsing it. An object is a node of a B-tree, of over 600 bytes however short it is.

**Fix.** The room goes by the number of objects and members (`lake::parse_json`). Avro had the same weakness in nested arrays, and is now decoded under the statement's watch. An empty commit is an error.

**Test.** `test_more_deleted_keys_and_files_than_fit_in_memory`, and those of `iceberg/avro.rs`.
