# editor-10: an old `rclone crypt` takes a lost object for an empty folder

**Found by** an independent test of the clients and connectors.

**How it showed.** As [order-8](order-8.md), through `crypt` with `filename_encryption = off` or `directory_name_encryption = false`. rclone 1.60's `sync :crypt:master.mov copies/` of a lost object empties that folder, and exits with 0. 1.75 doesn't.

**Cause.** That rclone takes any failed `HEAD` to mean a folder. order-8's fix refuses the folder of a lost object's name, but here the object's key is `master.mov.bin`, or a cipher, and the folder's is `master.mov/`.

**Fix.** No server can tie the two names together, but they have the same parent. So an empty listing of a folder gets 503 if its parent has a lost object, and its `User-Agent` is an rclone before 1.75, or one with no version, as Debian's ([`old_rclone.rs`](../../crates/s3/src/old_rclone.rs)).

The parent is looked at even if the token's scope doesn't cover it. At first it wasn't, so a token for just that name still had its folder emptied. Such a token learns only that something beside its folder is lost.

**Options that lost.** To try the name with `.bin` misses the cipher. To refuse every client would stop their uploads to new folders, which begin with the very same listing.

**Test.** `a_lost_object_passes_for_no_empty_folder_under_another_name`, with Debian's rclone 1.60. [The script](../../tests/regression/s3/rclone-crypt-takes-a-lost-object-for-an-empty-folder.py) needs an old rclone, so it is not in the index.

**Cost.** While a loss is known, such a listing also walks the parent, and an old rclone can't begin a new folder beside a lost object.

**Left.** An rclone with another `--user-agent` was not recognised, until [suspect-3](suspect-3.md).
