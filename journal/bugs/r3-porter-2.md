# r3-porter-2: a vendor's rerun sends every saved file again, and fails for one with a new date

Promise. **Open.** An independent test found it.

**How it shows.** A token with the role `upload` runs `put -r --to` a second time, as after an interruption. Every file that was saved crosses the line again, so a delivery never ends if the line fails sooner than the whole takes. If a saved file's date alone has changed, as after a copy to another disk, it is sent whole and the command exits with 1: "a token with the role add can't overwrite it". With the role `add` both runs send nothing, and exit with 0.

**The promise.** "Run either again after an interruption, and what was saved is not sent again" ([commands.md](../../docs/commands.md#uploading-and-downloading)), and [moving.md](../../docs/moving.md#from-a-file-system). Neither excepts a role. Only [quota-1](quota-1.md) mentions it.

**Cause.** `OpenDestination::save` (shardtide/src/transfer/destination.rs:106) takes a key that it may not read for an empty one. `object_to_keep` (coordinator/src/edits.rs:300) then passes the repeat only if its metadata is the same, and that has the date.

**A fix, untried.** Without the right to read, first ask `POST /v1/buckets/{bucket}/object/confirm`, which such a token may already call. It would have to have the nodes read the blob, as `safe_copy` does.

**Test.** [The script](../../tests/regression/commands/a-vendors-rerun-sends-all-again-and-fails-for-a-new-date.py).
