# clients-4: behind HAProxy, a put that was refused before its body spoiled the client's next request

**Found by** an independent test of the clients.

**Seen.** boto3's next put got 400, or hung for a minute.

**Cause.** HAProxy kept its client's connection in spite of `Connection: close`, and took the next request for the body that never came.

**Fix.** Such a refusal is in HTTP/1.0, and has no length. Only the connection's end can end that, so HAProxy closes its client's too. To say `100 Continue` first would have had every refused upload sent whole.

**Test.** `test_only_its_connections_end_ends_the_refusal_of_a_body_that_will_not_come`, in [`test_meanings.py`](../../crates/shardtide/tests/s3/test_meanings.py).

**Cost.** None.
