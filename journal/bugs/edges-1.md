# edges-1: a retry of AWS's SDK for PHP undoes a later write

**Found by** an independent test of the clients and connectors.

**How it showed.** The answer to a put or a delete was lost, and an editor saved the key. The SDK's retry then put the draft over that master, or deleted it. It was seen with version 3.391.0 on its defaults, through a relay. Version 3.416.2 is safe.

**The promise.** Promise 20: writes take effect once. [s3.md](../../docs/s3.md#requests-that-are-held-up) excepts only clients that don't mark their retries, and this one does.

**Cause.** `attempt` in `crates/gateway/src/origin.rs` reads only `amz-sdk-invocation-id` and `amz-sdk-request`. From 2016 to August 2026 this SDK sent `aws-sdk-invocation-id`, and `aws-sdk-retry: RETRIES/DELAY`, which counts from 0.

**Fix.** A gateway reads those two headers as well.

**Test.** `test_the_sdk_for_php_marks_its_tries_in_its_own_way`, in [late_tries.py](../../crates/shardtide/tests/s3/late_tries.py), and [the script](../../tests/regression/retries/a-retry-of-the-sdk-for-php-replaces-a-later-master.py).
