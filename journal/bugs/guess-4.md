# guess-4: after a rollback, `mirror` says "in step" though the dates differ

**Found by** an independent test of the fixes to `undelete` and the mirror. **Fixed.** It came with the second fix of [undo-16](undo-16.md); a807bacb doesn't have it.

**How it showed.** A bad upload was put and withdrawn between two runs. The master then had a new `Last-Modified` at the original, and its old one at the copy. The run said "in step", and named no key.

**The promise.** [moving.md](../../docs/moving.md#a-second-site): dates are copied, and a run that can't do so names the key and doesn't say "in step".

**Cause.** A key now shows `Object::date`, but `look_up` in `crates/gateway/src/objects.rs` gives the mirror only each version's own date.

**Fix.** A key whose date is earlier at the copy is named, and the run doesn't say "in step".

**Cost.** A lookup at the original for each compared key, in a bucket with versions.

**Tests.** `test_so_is_the_date_that_a_key_has_from_a_version_that_the_copy_never_saw`, and [the script](../../tests/regression/mirror/after-a-rollback-mirror-says-in-step-though-the-dates-differ.py).
