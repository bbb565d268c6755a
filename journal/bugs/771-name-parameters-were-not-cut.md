# Parameters of the types name and "char" were not cut

**How it showed.** A `name` of 70 bytes kept them all, and the `"char"` `abc` stayed `abc`. PostgreSQL has 63 bytes, and `a`.

**Cause.** Both were read as text.

**Fix.** They are cut as in PostgreSQL before they become text. In binary, one that is too long is an error, as it is there.

**Test.** `raw_client::parameters_of_the_types_name_and_char_are_cut`.

**Cost.** None. There is one new SQLSTATE, 42622.
