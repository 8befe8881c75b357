# cli-6: `get` gave another `get`'s unfinished file the output's name

**Found by** an independent test of the command line.

**Seen.** A job cleared its folder and began again while its first `get` ran. That one said "verified" of 6 of 40 MB.

**Cause.** It renamed the partial file's path, which is the same for every `get` of a blob.

**Fix.** It moves the file to a name of its own, checks there that it is the one that it has verified, and renames that ([`partial.rs`](../../crates/shardtide/src/transfer/partial.rs)). It removes only its own, too.
It no longer adopts another user's partial file, and the output keeps the mode of the file that it replaces.

**Test.** `get_puts_only_its_own_file_in_place_and_only_as_its_disk_has_it`.

**Cost.** None.
