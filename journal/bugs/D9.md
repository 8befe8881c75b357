# D9: a node whose two identity files had both rotted wouldn't start

**Seen.** The node exited, and asked to be emptied, where other rot heals by itself.

**Cause.** Those files have the salt of every checksum, the node's name and its marks.

**Fix.** A CRC is linear, so the store [solves](../../crates/store/src/salt.rs) for the salt from the first frame of another file. That works on every existing directory, and keeps all its slivers.
It takes the name that it is started with, and has no marks. So the ledger counts it as a disk that has gone back, until it has been read back.

It still refuses if the files are missing, since then somebody has been at the directory, if neither can be read, or if no other file has a sound frame.

**Tests.** `a_store_starts_though_both_its_identity_files_have_rotted`, `but_not_on_a_disk_that_gives_only_zeros`.

**Cost.** Such a directory can be started under another node's name, or in another cluster, without complaint.
