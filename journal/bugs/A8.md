# A8: a lost blob passed for saved

It takes a loss beyond f.

**Seen.** `status` names a blob as lost, and `HEAD`, its certificate, listings, holds and `restore` all succeeded. So a tool that syncs by them skipped a file that it could have saved.

**Cause.** Those answers came from the ledger alone.

**Fix.** While a node reports a loss, or the fleet is beyond f, the gateway [asks the nodes](../../crates/client/src/losses.rs) first. It hears of reports with each renewal of its session.

| request | for a lost blob |
| --- | --- |
| `HEAD`, over HTTP or S3, and the certificate | 503 |
| a hold, and `restore` | 503, but it is held, since that saves a blob whose nodes are only away |
| `GET /v1/blobs`, and `ls` | `"lost": true`, and `LOST` |
| S3's listings | 503 for the page that has it, with its key in the message |

S3's listing has no field for it. To leave the key out would deny it, and `sync --delete` the other way would delete the last good copy.

**Tests.** `a_blob_that_status_names_as_lost_does_not_pass_for_saved`, `a_blob_that_only_the_nodes_report_as_lost_does_not_pass_for_saved`.

`a_lost_blob_can_be_held_but_not_copied` and the judged `parts_…` tests had expected a hold of a lost blob to succeed, which is this bug. They now require the 503 that says
that it is held and lost, and then the hold. The judged ones allow 15 s for that, as they did for the success.

**Cost.** None within f. Otherwise each such request asks the blob's nodes, and a page of a listing also looks up each of its blobs. They get 503 if too few nodes answer to tell.
While an object is lost, its page can't be listed and a sync over it fails, until it is uploaded again or deleted. `--start-after` and prefixes reach the other keys, and [a reader gets the whole page](A8b.md).

**An independent check** broke the first fix, which listed a lost object as of 1970 so that a sync would send it again. A blob also seems lost while its nodes are away or their disks unmounted.
`aws s3 sync` then put last year's file in the place of the newer master, and a script that expires old objects would have deleted them all. The page is now refused, and the first test tries that sync.
