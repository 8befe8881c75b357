# recovery-6c: the change that a rebuild begins had no time for the record of edits

**Seen.** By reading, and then in a test: the bound was the same with a megabyte of rows as with none. No late change was seen. By arithmetic a month's record takes most of an hour, or more.

**Cause.** A plan goes by the sizes that nodes report in heartbeats, and a rebuild has none. It also counts only new holders as fetching, and after a rebuild all do.

**Fix.** The rebuild sums the ledger's rows and those that it has collected. It adds the time for each holder of volume 0 to read back twice that, and to fetch it, at [the usual rates](recovery-6.md).

**Test.** `the_change_that_a_rebuild_begins_has_time_for_the_record`.

**Cost.** A longer bound, and a scan of the record's table in each run of a rebuild. The rates rest on one measurement, and this was not run at size.
