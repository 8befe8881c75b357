# editor-10: an old `rclone crypt` takes a lost object for an empty folder

**Found by** an independent test of the clients and connectors. **Open.**

**How it shows.** As [order-8](order-8.md), through `crypt` with `filename_encryption = off` or `directory_name_encryption = false`. rclone 1.60's `sync :crypt:master.mov copies/` of a lost object empties that folder, and exits with 0. 1.75 doesn't.

**Cause.** That rclone takes any failed `HEAD` to mean a folder. order-8's fix refuses the folder of a lost object's name, but here the object's key is `master.mov.bin`, or a cipher, and the folder's is `master.mov/`.

**Why it stays.** Without the cipher's key no server can tie the two, and that listing is byte for byte the one with which an upload to a new folder begins.
To refuse every empty listing while a loss is known would stop those uploads, in the whole archive, for as long as one blob stays lost. So [s3.md](../../docs/s3.md#where-it-differs) warns of it.

**Test.** `a_lost_object_passes_for_no_empty_folder_under_another_name`, which is expected to fail. [The script](../../tests/regression/s3/rclone-crypt-takes-a-lost-object-for-an-empty-folder.py) needs an old rclone, so it is not in the index.
