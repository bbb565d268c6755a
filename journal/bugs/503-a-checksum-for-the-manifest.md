# A checksum for the manifest

**How it showed.** One flipped bit turned `numeric(12,2)` into `numeric(12,0)`. The check passed, and the restore rounded every amount.

**Cause.** The manifest had each file's checksum, and none of its own.

**Fix.** It has the XXH3 of all of its other fields, which is verified before anything else. An unknown field is refused, so a damaged key cannot hide the checksum.

**Test.** `restores::no_flipped_bit_in_a_manifest_goes_unnoticed`.

**Cost.** The `backup` format changed. Version 1 is still read, and damage to such a manifest can still go unnoticed.
