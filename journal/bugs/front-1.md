# front-1: a repeated put that asks for less avoids the default for compliance

**Open. Found by** an independent test of the [fix](tokens-also.md) that makes such a default the least.

**How it shows.** The bucket's default is 30 days of compliance, and a file's version has one day left. An `add` token puts the file again, and asks for two hours. It gets 200 and the old version, which any writer can remove the next day. If it asks for nothing, it gets a new version with 30 days.

**Promise.** [versioning.md](../../docs/versioning.md#locks): "a put that asks for less gets the default as well", and "a default lock runs from each put".

**Cause.** `object_to_keep` (`coordinator/src/edits.rs`) skips `meets_default` if the put has a retention of its own. That was right while such a retention replaced the default.

**Suggested fix.** Compare the old version's lock with the one that `lock_for` would give, to within the hour of a retry.

**Test.** [The script](../../tests/regression/versions/a-repeated-put-that-asks-for-less-avoids-the-default-lock.py).
