# usage-6: renumbering frames fails a run of the mirror

**Found by** an independent test of the clients and connectors. **Fixed.** It came with the fixes after 0.2.0.

**How it showed.** A slate was put before 1,100 frames in a bucket with no versioning, so each frame got the next one's key. With both sites well and nobody at work, `mirror` exited with 75: "it waits until … has been copied". One spare key was said to wait for itself. The next run had nothing to change.

**The promise.** [moving.md](../../docs/moving.md#a-second-site): it exits with 0 if the copy has all that the original had when the run began.

**Cause.** A round's last frame waits for one that is not in the round. `bring_in_step` in `crates/shardtide/src/mirror/keys.rs` follows that chain by one key in each pass, and fails what still waits after `MOST_PASSES`. Later rounds mend those keys, but the failures stand.

**Fix.** While there are more pages, keys that still wait go into the next round, and fail only in the last.

**Cost.** Up to 2,000 keys that wait for good are tried in each round.

**Tests.** `test_frames_are_renumbered_across_the_end_of_a_page`, and [the script](../../tests/regression/mirror/renumbering-frames-fails-a-run-of-the-mirror.py).
