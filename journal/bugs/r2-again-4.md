# r2-again-4: two calls of boto3 are given one version

**Found by** an independent test of the order of edits, on f0fe6601. It came with the fixes of the order of edits: a807bacb doesn't have it.

**How it shows.** Two jobs with one token put the same file to a versioned key. One takes 6 s over a slow line, and the other passes it. Both get 200, with the same version ID, and the bucket has one version. The slow job removes the version that it was given, and the other's confirmed put is gone. No request is lost or repeated, and the clocks are right.

**The promise.** In a versioned bucket each put makes a version, which stays until it is removed.

**Cause.** `Alike::may_have_retried` (`coordinator/src/tries.rs`) takes a put that ends over 2 s after a like one for its late try. Such a put used to be carried out. Now `CommitBlob::answer_late` gives it the other's version, though the two have different `amz-sdk-invocation-id`s and its client was sending to the end.

**Fix.** A put or a delete is given the ID of an existing version or marker only if it has no request ID, comes late, and has the very signature of the request that made it, as MinIO's retries do. Otherwise it gets 503, except that a later try of a call with an ID gets a version of its own. So does a request that had all come within 2 s of its signature, or a busy cluster would refuse ordinary writers. Nothing else is shared after versioning is suspended either.
The first fix took any old signature, so a slow clock with a shared token could still share a version. Now two machines would have to sign the same request in the same second of their own clocks, and that is byte for byte one call ([undo-14](undo-14.md)).

**Test.** `test_two_calls_do_not_share_a_version` and `test_one_with_another_signature_gets_no_version_and_makes_none`, in [late_tries.py](../../crates/shardtide/tests/s3/late_tries.py), and [two-calls-of-boto3-are-given-one-version.py](../../tests/regression/retries/two-calls-of-boto3-are-given-one-version.py).

The busy cluster has `a_call_that_only_the_cluster_has_delayed_gets_a_version_of_its_own`.

**Cost.** The one of two such puts that has a slow line is sent twice. With no IDs it gets 503 until its clock has caught up, as in [shared-token](shared-token.md). A note of a like request has 33 more bytes.
