# r2-again-4: two calls of boto3 are given one version

**Found by** an independent test of the order of edits, on f0fe6601. It came with the fixes of the order of edits: a807bacb doesn't have it.

**How it shows.** Two jobs with one token put the same file to a versioned key. One takes 6 s over a slow line, and the other passes it. Both get 200, with the same version ID, and the bucket has one version. The slow job removes the version that it was given, and the other's confirmed put is gone. No request is lost or repeated, and the clocks are right.

**The promise.** In a versioned bucket each put makes a version, which stays until it is removed.

**Cause.** `Alike::may_have_retried` (`coordinator/src/tries.rs`) takes a put that ends over 2 s after a like one for its late try. Such a put used to be carried out. Now `CommitBlob::answer_late` gives it the other's version, though the two have different `amz-sdk-invocation-id`s and its client was sending to the end.

**Fix.** With versioning enabled, a put or a delete is given another's version or marker only if it has no ID, and its signature was old when it came. Otherwise a first try gets 503, and a later try of a call with an ID is carried out. A client with no IDs, a slow clock and a shared token can still share a version: it can't be told from [undo-14](undo-14.md)'s late try.

**Test.** `test_two_calls_do_not_share_a_version`, in [late_tries.py](../../crates/shardtide/tests/s3/late_tries.py), and [two-calls-of-boto3-are-given-one-version.py](../../tests/regression/retries/two-calls-of-boto3-are-given-one-version.py).

**Cost.** The slower of two such puts is sent twice.
