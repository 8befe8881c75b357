# names-2: a gateway on a slow link refused a lone upload, and blamed sound nodes

**Found by** an independent test of the clients.

**It takes.** One ordinary fault: the gateway's link to the nodes falls to 100 Mbit/s. That is far below the sizing's 50 Gbit/s. By arithmetic one large request fails below about 150 Mbit/s, and a busy gateway of 16 cores below about 400.

**Trigger.** One `PutObject` of 160 MB, with the default code and `--memory 8GB`.

**Seen.** After 22 s, 503 "200 shards of volume 0 can't be written…: node-8 (no answer in time), node-6 (no answer in time)". It names other nodes in each run. The link was full throughout, `/readyz` is 200, and `status` has no warning. `shardtide put` and `aws s3 cp`, each alone with 300 MB, did get through.

**Cause.** crates/client/src/upload.rs, `WINDOW`, puts seven stripes on the line whatever its speed. deliver.rs, `Client::send`, starts `Put::WITHIN`, 20 s, when a call is queued, so the wait behind the gateway's own bytes counts as the node's silence.

**Fix.** A put's or a fetch's time limit [stands still](../../crates/wire/src/peer.rs) while a frame is moving over its connection, for up to ten times the limit. The clock runs as before for a node that has stopped reading, or has the call and doesn't answer.

**Test.** `time_on_a_slow_line_is_not_counted_against_a_peer`. `scripts/repros names-2` runs the script that first showed it.

**Cost.** More than f nodes that trickle are waited for longer: 220 s for a put, and 165 s for a fetch. By arithmetic a lone large upload now needs about 15 Mbit/s.
