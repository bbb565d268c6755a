# An export's NULL could not be read back

**Found by.** An independent test of exports, as a lead.

**How it showed.** After `export --null '"N"'`, a load took each NULL for the text `N`.

**Cause.** A field in quotes is never NULL, and the export wrote the option as it was given.

**Fix.** An export refuses a text for NULL that begins with a quote, or has the delimiter or a line end. PostgreSQL refuses these too.

**Test.** `test_no_export_has_a_null_that_cannot_be_read_back`, in [test_values.py](../../tests/clients/test_values.py).
