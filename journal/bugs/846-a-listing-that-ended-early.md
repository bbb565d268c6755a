# A listing that ended early

**How it showed.** A proxy answered the request for a listing's second page with status 200 and an error as its body. The load succeeded with two of seven files.

**Cause.** The library reads any XML without entries as an empty last page.

**Fix.** After a listing, the loader asks for what follows its last name, until nothing does. A first page that is lost so leaves no files, which was an error already.

**Test.** `test_a_page_that_is_no_listing_does_not_end_one` in `test_files.py`.

**Cost.** One more request for each folder. Two such answers in a row still passed for the end, so [848](848-pages-that-are-no-listing.md) replaced this fix.
