# Pages that are no listing

**How it showed.** After [846](846-a-listing-that-ended-early.md), two answers in a row with status 200 and an error as their body still ended a listing, and the load succeeded without the other files. One such answer was enough to hide a table's log.

**Cause.** The library reads any XML without entries as an empty last page. Asking again only moved the question, and only one of three kinds of listing asked again.

**Fix.** The loader gives the library an HTTP client of its own (`listings.rs`), which looks at every page. A page that is no listing, or says that more follows but not where, counts as a broken connection. The library then asks up to ten times more, and fails after that. The second listing is gone.

**Test.** `test_a_page_that_is_no_listing_does_not_end_one` and `test_a_log_whose_listing_never_comes_..` in `test_files.py`. The first now spoils two answers of every three, whichever way the next page is asked for.

**Cost.** One request fewer for each folder. A server that cannot list in pages with continuation tokens now gives an error for a folder of more than one page.
