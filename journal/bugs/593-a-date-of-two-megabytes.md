# A date of two megabytes

**How it showed.** Parameters of 2 MB that were to be dates or intervals took a node of 128 MiB to 123.

**Cause.** A free-form date is cut into words, which take many times their text.

**Fix.** A text of more than 1 KiB is no date and no interval. PostgreSQL reads at most 256 bytes of one.

**Test.** `hostile::hoarding::a_long_parameter_is_not_cut_into_the_words_of_a_date`.

**Cost.** Nothing that we know of.
