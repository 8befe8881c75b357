# sites-6: `fsck` of a bucket passes without reading a renamed file

**Found by** an independent test of the operator's commands.

**How it showed.** A master moved to an earlier key during the job, which passed without it. `fixity` and `get -r` missed it too.

**Cause.** Each page of a listing is a snapshot of its own.

**Fix.** After its last key the job checks the older blobs that events show to have been named meanwhile. `fixity`, `get -r` and the HTTP API's CSV report share one walk: they read the events after each page, and add what has moved behind them. `get -r` exits with 75 if an object moves between its listing and its turn.

**Test.** `moving_out::get_fixity_and_fsck_miss_no_file_that_is_renamed_meanwhile`.

**Cost.** A field in the job's row; without it the job only repeats work. A blob that moves to a later key is read twice. A walk of over one page lists the first twice, and asks for events after each.
