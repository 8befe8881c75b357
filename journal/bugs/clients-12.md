# clients-12: a refused upload that took over 2 s to send never got its 503

**Found by** an independent test of the clients.

**Seen.** Python's `http.client` got a broken pipe.

**Cause.** The rest of the body was taken for only 2 s.

**Fix.** It is taken until it has paused for 2 s. A connection whose token has not been verified still has only 20 s in all.

**Test.** `test_a_refusal_reaches_a_client_that_sends_slowly_before_it_reads`, in [`test_meanings.py`](../../crates/shardtide/tests/s3/test_meanings.py).

**Cost.** All of such an upload crosses the network.
