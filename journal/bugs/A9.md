# A9: a slow upload was certified though its beginning was lost

It takes a loss beyond f, during the upload, that the margin doesn't show.

**Seen.** The holders of an upload's first stripe come back with disks from just before it. The rest arrives, the editor gets a certificate, and the blob can't be read.
In the same way, an upload of a blob that was lost unnoticed was dropped as a duplicate, and certified.

**Cause.** The gateway asked the nodes only if the ledger's view gave a reason to. A disk that is only a little old passes for current, and readiness covers only the stripes of earlier epochs.

**Fix.** It always asks: about an upload's earlier stripes, about parts, and about the blob that an upload or a copy repeats. Going by restarts would miss a disk that loses files under a running node.
Nodes that don't answer in 5 s are no reason to refuse, unless the fleet is [beyond f](A9b.md) or the others' answers show more than f shards lacking.
The answers come from the nodes' indexes, so rot that no node has met is still not seen.

**Tests.** `an_upload_whose_beginning_is_lost_is_not_certified_though_the_margin_is_whole`, `uploading_a_blob_again_brings_it_back_though_its_loss_has_not_shown`.

**Cost.** An upload of more than one stripe makes one more small call to each holder of each volume that it has used, and waits for n − 2f shards' answers. So does each listing or completion of parts, and each S3 copy.
The last stripe's answers [now spare](../three-rounds.md) that for its own volume. A duplicate takes that, a lookup and two more transactions.

**An independent check** found a refusal within f. Every switch puts the volumes in doubt, so during any change a finished upload got 503 if its question, which shares the links of reads, went unanswered for 5 s.
For an upload's own stripes silence now counts only if the margin is negative, as before this fix
(`a_change_is_no_reason_to_refuse_an_upload_whose_holders_are_slow_to_say_that_they_have_it`). By reading, dead nodes are not asked, and frozen ones are not waited for once n − 2f shards have every stripe.
Only 256 nodes are asked at once, so more frozen ones than that can cost 5 s.

An upload that had expired could be told that it was lost, if the nodes deleted its stripes before its gateway heard. That failed `an_upload_that_has_expired_fails_at_once_and_one_that_had_saved_nothing_goes_on` on a loaded machine.
The gateway now renews its session before it says so.
