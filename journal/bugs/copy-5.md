# copy-5: `get -r` takes an overwritten file for a moved one

**Found by** an independent test of the fixes to the mirror and the commands.

**How it shows.** A file is overwritten between the listing and its download, and another key has always had its old bytes, as with two empty files. `get -r` says that it "has just moved" there, leaves it out, and exits with 75. Release 0.2.0 fetches it, and exits with 0.

**The promise.** docs/moving.md has exit 75 only for an object that is renamed meanwhile.

**Cause.** `check_has_not_moved` in crates/shardtide/src/transfer/get_objects.rs takes any other name of the bytes for a new one. It came with the fix of [sites-6](sites-6.md).

**Fix.** The key's new value is fetched. The command fails only if the old bytes were fetched under no name, and still have one.

**Test.** `moving_out::get_fixity_and_fsck_miss_no_file_that_is_renamed_meanwhile`.

**Cost.** None.

**Script.** [commands/get-r-takes-an-overwritten-file-for-a-moved-one.py](../../tests/regression/commands/get-r-takes-an-overwritten-file-for-a-moved-one.py).
