# `json_to_record` kept the escapes of a string

**Found by** an independent test of JSON.

**How it showed.** A `json` column had `"\u00fc"` where PostgreSQL has `"ü"`.

**Cause.** The field was passed on as it was written.

**Fix.** A string is decoded and written anew.

**Test.** `json.slt`.
