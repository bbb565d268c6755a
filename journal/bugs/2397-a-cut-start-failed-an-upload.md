# A cut answer failed the start of an upload

**Found by.** An independent test of exports, as a lead.

**How it showed.** An export to S3 failed if the connection broke during the answer to `CreateMultipartUpload`.

**Cause.** The library reads that answer's body outside its loop of retries.

**Fix.** Our client reads the body first, and reports a failure as one that may be repeated.

**Test.** `test_the_start_of_an_upload_in_parts_is_repeated_if_its_answer_is_cut` in [test_files.py](../../tests/clients/test_files.py).

**Cost.** The first try may leave an upload without parts.
