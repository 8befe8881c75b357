# tiller-2: an old rclone can't begin the folder `show/` while `show.bin` is an object

**Open.** An independent test found it. 0.3.0 doesn't have it.

**How it shows.** In a sound cluster, Debian's `rclone copy show site:reels/show` gets 400 and saves nothing, each time. The message says to run it again, which never helps.

**The promise.** rclone works unchanged, and keys that differ are independent.

**Cause.** `check_is_no_object` in [old_rclone.rs](../../crates/s3/src/old_rclone.rs) refuses an empty listing of `KEY/` if `KEY.bin` exists, in case the client uses `crypt`.
[suspect-3](suspect-3.md) records the cost for a folder that has an object's name. This object has another name, and no `HEAD` has failed.

**A fix to try.** Refuse for `KEY.bin` only if it may be `crypt`'s, which begins with `RCLONE\0\0`. But `crypt` with `no_data_encryption` writes no such header, and its last copy would be lost again. So far the message only says that one file put under the prefix ends the refusal.

**Test.** [The script](../../tests/regression/s3/an-old-rclone-cant-make-a-folder-beside-a-bin-file-of-its-name.py), in 3 s.
