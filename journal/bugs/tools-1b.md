# tools-1b: an earlier upload in parts replaces a put that came just after a pause

**Fixed. Found by** an independent [check of the promises](../promise-checks.md), once, on d0635879. 0.2.0 has the same code.

**How it shows.** A completion got 200 over a confirmed `put --to` that had begun 0.1 s after it. The put had reached its gateway 2.2 s after that was thawed.

**The promise.** [s3.md](../../docs/s3.md): a completion gets 400 if its key has other bytes from an upload that began later.

**Cause.** A gateway that has just been paused can't tell how long a request has waited, so `start_of_put` gave the put no place in the order. See [tools-1](tools-1.md). `undelete` brings the put back.

**Fix.** Such a put has the latest that its beginning can be, and [no upload can go before it](../overlapping-uploads.md). So one that may be older gets 400.

An upload that began before the pause could get 200, if the put had an earliest beginning too. That was not built: the nodes may show a pause only afterwards, and a bound that is too late would hide a master under a draft.

**Tests.** `Pauses` in tests/s3/passed_uploads.py, and `no_upload_goes_before_a_put_that_may_have_waited_through_a_pause`.
