# r3-clients-6: after an editor deleted 10,000 frames at the second site, `mirror --follow` copied nothing more

**Fixed. Found by** an independent test.

**How it showed.** The follower reported 10,000 keys, and from then on read no events.

**Cause.** Conflicts counted towards the limit of keys that wait for a retry, and they never end by themselves.

**Fix.** A conflict, a loss or a refusal of one version no longer counts. Such keys are compared when an event names them, and otherwise 256 at each retry. Their number has no bound but the bucket's keys, so a large checkpoint is saved less often.

**Tests.** `test_ten_thousand_conflicts_stop_no_follower`.
