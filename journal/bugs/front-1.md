# front-1: a repeated put that asks for less avoids the default for compliance

**Found by** an independent test of the [fix](tokens-also.md) that makes such a default the least.

**How it shows.** The bucket's default is 30 days of compliance, and a file's version has one day left. An `add` token puts the file again, and asks for two hours. It gets 200 and the old version, which any writer can remove the next day. If it asks for nothing, it gets a new version with 30 days.

**Promise.** [versioning.md](../../docs/versioning.md#locks): "a put that asks for less gets the default as well", and "a default lock runs from each put".

**Cause.** `object_to_keep` (`coordinator/src/edits.rs`) skips `meets_default` if the put has a retention of its own. That was right while such a retention replaced the default.

**Fix.** It is the same bug as [tally-2](tally-2.md).

**Test.** `test_nor_by_putting_a_file_again_that_is_older_than_the_default`, and [the script](../../tests/regression/versions/a-repeated-put-that-asks-for-less-avoids-the-default-lock.py).

**Cost.** Such a put makes a new version.
