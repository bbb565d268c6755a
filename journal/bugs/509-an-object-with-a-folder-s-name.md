# An object with a folder's name

**How it showed.** `load --truncate s3://lake/sales.csv/` emptied the table and loaded nothing, because an empty object `sales.csv` marked that folder.

**Cause.** A source was a file as soon as an object had its name, and its last `/` had been dropped.

**Fix.** A name that ends in `/` is a folder. Otherwise the folder is listed too: an empty object gives way to it, and one with data makes the name ambiguous, which is refused.

**Test.** `whole_loads::an_object_does_not_hide_the_folder_of_its_name`.

**Cost.** One more request for each named object. If that listing is forbidden, an object with data is taken as it is, and an empty one is refused.
