# Empty fields of a COPY

**How it showed.** Six COPYs of CSV with 100 numeric columns, nearly all empty, took a node of 128 MiB to 360.

**Cause.** A chunk was cut by the bytes of its text, but an empty field of one byte becomes 16. Chunks were also parsed under no watch, so the ceiling never stopped them.

**Fix.** `formats::chunk_rows` bounds a chunk's rows by the widths of its types, for text and binary alike. Each parser runs under a watch.

**Test.** `hostile::keys::empty_fields_of_a_copy_count_with_the_width_of_their_types`. It reached 307 MiB before.

**Cost.** Wide tables are loaded in batches of fewer rows. The time was not measured.
