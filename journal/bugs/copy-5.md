# copy-5: `get -r` takes an overwritten file for a moved one

**State:** open.

**Found by** an independent test of the fixes to the mirror and the commands.

**How it shows.** A file is overwritten between the listing and its download, and another key has always had its old bytes, as with two empty files. `get -r` says that it "has just moved" there, leaves it out, and exits with 75. Release 0.2.0 fetches it, and exits with 0.

**The promise.** docs/moving.md has exit 75 only for an object that is renamed meanwhile.

**Cause.** `check_has_not_moved` in crates/shardtide/src/transfer/get_objects.rs takes any other name of the bytes for a new one. It came with the fix of [sites-6](sites-6.md).

**Suggested fix.** Fetch the key's new value in any case, and fail only if the walk fetches the old bytes under none of their names.

**Script.** [commands/get-r-takes-an-overwritten-file-for-a-moved-one.py](../../tests/regression/commands/get-r-takes-an-overwritten-file-for-a-moved-one.py).
