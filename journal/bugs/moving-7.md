# moving-7: `get -r` exits with 0 for a skipped file that is not synced

**Found by** an independent test of the commands.

**How it showed.** A file that another program had just written was "already there, verified", and empty after a power cut.

**Cause.** It was hashed from the page cache.

**Fix.** It is synced and read back as a fetched file is, and so is its name. The folders above are synced once each.

**Test.** `moving_out::a_file_that_is_there_already_is_synced_and_its_other_names_keep_their_date`.

**Cost.** A skipped file is hashed twice, and takes two syncs.
