# D9b: a node that a rebuild had left out could join once its identity had rotted

**Seen.** By reading, and then in a test: the join was accepted. Such a node deletes whatever the ledger lacks, which may be the only copies. The test doesn't go as far as that. A forgotten node got in too.

**Cause.** [D9](D9.md)'s fix restores an identity without its high-water mark, and a join with no mark was taken for an empty directory's.

**Fix.** A directory that has slivers and no mark may be of any age. So it is refused, and keeps its data, if the ledger has been rebuilt and its node wasn't in the last rebuild,
or if its name is unknown and any node has been forgotten.

**Tests.** `a_node_that_a_rebuild_left_out_stays_out_though_it_has_lost_its_mark`, `a_retired_node_is_forgotten_and_stays_out`.

**Cost.** A node that first joined after the last rebuild, and loses both identity files, has to be emptied, as all had to before D9. Its name proves nothing, since an empty directory may have joined under it.

**Left,** by reading. A rebuild takes a directory with no mark for empty, says so, and counts its shards as missing. And a forgotten node's directory with no mark is let in if a member has its name and its secret still works.

**An independent check,** by reading, found two more cases, which are open. An empty directory that joins under a left-out node's name may inherit a forgotten node's number, and then the old directory is admitted without its mark.
And a node that is newer than the last rebuild is refused, with no way to recover its slivers if blobs need them.
