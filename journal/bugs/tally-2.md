# tally-2: an `add` token's repeated put avoids a default for compliance

**Found by** an independent check of recorded histories, on 2838975a.

**How it shows.** A tool with an `add` token has put a master, with a short retention of its own. An admin then gives the bucket a default of seven years' compliance, and the tool sends the file again.
It gets 200, with the old version, which has no such lock and can be removed. A `write` token's put gets the default, and so does one that asks for no retention.

**The promise.** versioning.md: the default "is also the least: a put that asks for less gets the default as well", and "an `add` token's put of the same bytes makes a new version, unless the current one has that lock to within an hour".

**Cause.** `object_to_keep` (`coordinator/src/edits.rs`) asks `meets_default` only if the put has no retention. That was right until [a default became the least](tokens-also.md). By reading, `late_tries::written` has the same gap.

**Fix.** One function, `default_for`, says which default a put is due. A new version, a repeated put and a late try all ask it.

**Test.** `test_nor_by_putting_a_file_again_that_is_older_than_the_default`, and [an-add-tokens-repeated-put-avoids-the-default-lock.py](../../tests/regression/security/an-add-tokens-repeated-put-avoids-the-default-lock.py).

**Cost.** Such a put makes a new version.
