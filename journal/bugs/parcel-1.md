# parcel-1: the page asks a gateway of 0.2.0 to confirm a file for ever

**Found by** an independent test of the fix of [courier-1](courier-1.md), which brought it. **Fixed.**

**How it shows.** The page is opened on an upgraded gateway, which is then rolled back. A file that is already there stays at 0%, with no message. The page asks about 790 times in 20 s.

**Promise.** [Saved files are skipped](../../docs/editors.md#when-an-upload-is-interrupted).

**Cause.** That release has no `POST …/object/confirm`. `isConfirmed` in `crates/gateway/files/s3.js` takes its 404 for a changed key, and `isThere` looks again without a pause or a limit. `put --to` tells the two apart.

**Fix.** If the gateway doesn't know the call, the page goes by its look at the object, as `put --to` does.

**Cost.** None.

**Test.** The script (last in 8a78b3d5).
