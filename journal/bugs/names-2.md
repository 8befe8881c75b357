# names-2: a gateway on a slow link refuses a lone upload, blames sound nodes, and stays ready (open)

**Found by** an independent test of the clients.

**It takes.** One ordinary fault: the gateway's link to the nodes falls to 100 Mbit/s. That is far below the sizing's 50 Gbit/s. By arithmetic one large request fails below about 150 Mbit/s, and a busy gateway of 16 cores below about 400.

**Trigger.** One `PutObject` of 160 MB, with the default code and `--memory 8GB`.

**Seen.** After 22 s, 503 "200 shards of volume 0 can't be written…: node-8 (no answer in time), node-6 (no answer in time)". It names other nodes in each run. The link was full throughout, `/readyz` is 200, and `status` has no warning. `shardtide put` and `aws s3 cp`, each alone with 300 MB, did get through.

**Cause.** crates/client/src/upload.rs, `WINDOW`, puts seven stripes on the line whatever its speed. deliver.rs, `Client::send`, starts `Put::WITHIN`, 20 s, when a call is queued, so the wait behind the gateway's own bytes counts as the node's silence.

**The same mistake.** By reading, the native `PUT /v1/blobs`, large parts and several clients at once. gather.rs times fetches in the same way, with 15 s. `UploadPartCopy` got the same 503 once, at 24 Mbit/s.

**Why it is open.** No fix has been tried yet. Suggested, from reading: time a call from when its bytes have left, or narrow the window while acknowledgements are slow.

**Test.** `scripts/repros names-2` runs [its script](../../repros/names/a-gateway-on-a-slow-link-refuses-a-lone-upload-and-blames-sound-nodes.py), which is expected to show the bug.
