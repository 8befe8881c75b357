# D9: a node whose two identity files had both rotted wouldn't start

**Seen.** The node exited, and asked to be emptied, where other rot heals by itself.

**Cause.** Only those files had the salt of every checksum, the node's name and its cluster.

**Fix.** Each checkpoint has a copy of those three, from which the identity is written again. The node keeps all its slivers, and has no marks but [an earlier one](D9b.md).
So the ledger counts it as a disk that has gone back, until it has been read back. That let in a node that a rebuild had left out: see [D9b](D9b.md).

It still refuses if the files are missing, since then somebody has been at the directory, if neither can be read, or if the checkpoint can't say whose it is.

**Tests.** `a_store_starts_though_both_its_identity_files_have_rotted`, `but_not_on_a_disk_that_gives_only_zeros`.

**Cost.** A field in checkpoints and one in the identity. The newest checkpoint is saved again after a node's first write, and at this version's first start on an older directory, which has no such protection until then.
Forcing a new one instead made a file for every slice of a nearly empty node, which `garbage_gives_its_space_back` caught.

**An independent check** broke the first fix, which solved for the salt from the CRC of one frame. That took any name and any cluster, so a disk in the wrong machine would have had its slivers
deleted, or claimed for another cluster's stripes. One stale frame would also have given a wrong salt, and lost them all. The copy in the checkpoint has replaced it
(`a_directory_whose_identity_has_rotted_is_still_no_other_nodes_or_clusters`).
