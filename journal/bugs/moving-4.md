# moving-4: an object is stored with other bytes' ETag

**Found by** an independent test of the HTTP API.

**How it showed.** An upload in parts was given the ETag of the key's last value. A reader of that got 304, and a stale `If-Match` passed.

**Cause.** Only the ETag of a small object that came in one request, or that the cluster had, was checked.

**Fix.** An ETag in the form of an MD5 is checked by reading the bytes back, up to 256 MiB. One that can't be checked is refused if the key has had it with other bytes: in its last value, a noncurrent version or a hidden one. Until an upgrade to version 12 is finished, only the current value is compared.

That check comes before the edit, so two requests at once both passed it, eight times of eight. The transaction now also compares with the value that it replaces, and gives the new bytes another ETag if those clash.

**What is left.** The ledger can't compare with a value that it has forgotten after the grace period. `the_etag_of_a_value_whose_grace_is_over_is_refused_too` shows that, and is expected to fail. Nor does it see a value that both comes and goes between the check and the edit.
Such an ETag depends on where the parts ended, which the request doesn't say, so a false one looks like a mirror's true one. To refuse them all would leave a mirror's large objects with other ETags than their originals.
A table of every ETag that a key has had would grow for ever, and still lack those from before the upgrade. Neither was built.

**Test.** `false_etags::an_etag_is_the_bytes_md5_or_one_that_the_key_has_not_had_with_others`.

**Cost.** A new call, `IsEtagTaken`, or one more read of the object, for requests that give an ETag. A small object in parts is read back for its MD5. S3 is untouched.
