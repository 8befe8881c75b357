# outside-4: an S3 object was dated before the value that it replaced

**Found by** the outside tester.

**How it showed.** A gateway was cut off for 4 s during a put, which then committed last with the older date. A reader of the replaced value got 304, and a resumed download mixed the two. It was reproduced, also with no cut and a slow clock, for copies and completions too.

**Cause.** Each gateway dated objects by its own clock before the commit, and the ledger stored what it was given.

**Fix.** The ledger settles the date, as the later of the upload's beginning and the key's last date ([`Object::after`](../../crates/protocol/src/catalog/records.rs)). A deleted key's last date is kept for 31 days.
A floor for each bucket would have dated uploads by other keys' deletions, and brought [s3-5](s3-5.md) back. An object also records whether another value has had its date, and when it got its name, and the conditions go by those.

**Test.** `test_an_upload_is_dated_by_its_beginning_but_never_before_the_keys_last_value`, `test_dates_do_not_run_into_the_future`.

**Cost.** A field in `Object` and in `CommittedBlob`. A row for each deleted key, for 31 days. One more call from memory for each put.

**An independent check** found that a coordinator whose clock was a day ahead left a key with that date, so that `sync` skipped changes for a day. The beginning is now the middle one of
three clocks: the client's signature, the gateway's and a coordinator's (`an_outvoted_clock_is_named_and_changes_nothing`).
