# keel-1: a slow upload gets 503 once a change has replaced the dead nodes

**Fixed.** An independent test found it.

**How it shows.** Over f shards die, and at most 2f, while an upload in one request is half sent. If it ends while they are only away, its earlier stripes are copied into a detour, and it gets 201.
If it ends after the fleet has begun to replace them, it gets 503 within a second: "some of the upload is on too few shards to be safe". New uploads succeed, and every stripe of this one can be read.
That change starts by itself within two minutes or so, and its repair takes days. So a slow editor's master is lost whole, after its last byte.

**The promise.** 6: with over f shards down, and up to 2f, uploads move to the other nodes, and are still saved on n − f shards.

**Cause.** `Staged::leave` (client/src/staged.rs:147) copies stripes only out of volumes that `volumes_to_write` lacks. After the switch every volume has sound holders again, so `away` is empty and it returns the error.
The stripes are still on under n − f shards, since the new holders have yet to rebuild them.

**Fix.** A commit also copies those of its own stripes that are on too few shards in a volume that takes stripes. An upload in parts still gets 503 ([keel-2](keel-2.md)).

**Test.** [A script](../../tests/regression/changes/a-slow-upload-gets-503-once-a-change-has-replaced-the-dead-nodes.py). Its control ends the upload before the change.
