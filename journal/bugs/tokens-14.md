# tokens-14: a suspended bucket removed a version with no event

**Found by** an independent test of the events.

**How it showed.** A put or a delete removed the `null` version that lay under a newer one. Its event named only the newer one, which stayed.

**Cause.** An edit had one event, which looked only at the key's current object.

**Fix.** An edit that makes a `null` version first records a `delete_version` for the one that it removes, unless that is the current object, which its own event names.

**Test.** `test_each_version_that_a_suspended_bucket_removes_has_an_event`.

**Cost.** That event. The transaction read the `null` version already.
