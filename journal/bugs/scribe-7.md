# scribe-7: enabling versioning makes `mirror --delete` remove the copy's old values

**Found by** an independent test of the mirror, in random histories. **Fixed.**

**How it shows.** A bucket has no versioning, and its copy has. A tool empties the original by the versions that S3 lists, which are all `null`. `mirror --delete` puts markers over the copy's files, and keeps them. An admin then enables versioning for the original. The next run removes those versions from the copy, and says "in step". They are then kept only for the copy's grace period.

**The promise.** [moving.md](../../docs/moving.md#a-second-site): with versioning the copy keeps old values beyond its grace period.

**Cause.** `Deletions::note` in `crates/shardtide/src/mirror/history.rs` takes a removal by ID for a plain deletion if the bucket has no versioning. It goes by what the bucket has now, and not when the event took place. A run without `--follow` reads all past events again. `LaterRemovals::of_key` makes no such check.

**Fix.** The ledger records such a removal as the `delete` that it is, so no reader of events has to know what the bucket had then.
The mirror can't work that out: the events under a prefix leave out the bucket's own, and the one that enabled versioning may come many pages later.

**Cost.** That event's `what` has changed from `delete_version`.

**Events that 0.2.0 recorded** stay for 400 days, and say neither which release wrote them nor whether the version was `null`. So the mirror does work it out after all. It first looks for the event that gave the bucket versioning, and takes each earlier removal for a plain delete.
A token with a prefix sifts all the events that it is shown for that. The place is kept in the checkpoint.

**Left.** If that event has expired, and a later one sets the versioning again, removals between the two are taken for plain deletes. The copy then keeps a version too many.

**Tests.** `test_a_removal_that_0_2_0_recorded_without_versioning_only_deletes_the_key`, and [the script](../../tests/regression/mirror/enabling-versioning-makes-mirror-delete-remove-the-copys-old-values.py).
