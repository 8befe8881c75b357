# waited-commit: a commit that had waited for the ledger certified a blob that was lost meanwhile

Loss. Never released. **Found by** [an independent test](../attacks-on-the-upload-path.md).

**How it showed.** The coordinator froze just before an upload's last bytes. Half the disks were emptied, and it thawed 20 s later. The answer was 201.

**Cause.** The nodes are asked once, before the commit, which may now wait for 30 minutes. The thawed ledger took it before any node had joined again.

**Fix.** If the ledger has been away since that check, or 15 s have passed, the nodes are asked again before the answer. Asking before each try would not do, since a frozen coordinator already has the call.

**What is left.** The commit stands, and the answer is 503. So a key may name the lost blob until it is sent again. What it displaced can be undeleted.

No check can close that. A ledger that has heard of the loss makes the gateway look again, by the margin and by the holders' new incarnations. One that hasn't has decided nothing since, so the history is the same as if the commit had come just before the loss, and its answer had gone astray.
Refusing every commit that has crossed a stall would only move that moment. It would also refuse them all on a ledger whose syncs take a second, since it can't tell how long a stall was. It takes over 2f lost shards, which lose the older blobs on them too.

**Test.** `an_upload_that_is_lost_while_its_commit_waits_gets_no_certificate`.
