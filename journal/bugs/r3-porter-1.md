# r3-porter-1: a vendor can't deliver a folder that has identical large files

Promise. **Open.** An independent test found it.

**How it shows.** A token with the role `upload` runs `put -r --to` on a sound cluster. The folder has 16 identical frames of 26 MB, as a black leader in 4K has. The command exits with 75, says "there is no such upload", and has saved 3. Each rerun sends them all again and fails again: after three runs the bucket had 8 to 11. Once three files in a row have failed, the files that are still to come are not tried. With the role `add` or `write` it exits with 0.

**The promise.** [That role](../../docs/security.md#tokens) can upload new files, and [`put`](../../docs/moving.md#from-a-file-system) sends what is lacking when it is run again. The same bytes make one blob, even if they are sent at once.

**Cause.** `upload_of` (gateway/src/resumable.rs:29) names an upload by its token and blob alone, so the frames share one, and the first to finish ends it. `parts::upload` (shardtide/src/transfer/parts.rs:41) then gives the others the cluster's copy, which this role may not name. So they all begin once more, race again, and give up.

**A fix, untried.** Within one `put`, let files with the same ID take turns. For two processes, put the destination into the upload's name, or go round again for as long as the upload was ended by a completion.

**Test.** [The script](../../tests/regression/commands/a-vendor-cannot-deliver-identical-frames.py).
