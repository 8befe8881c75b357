# D9b: a node that a rebuild had left out could join once its identity had rotted

**Seen.** By reading, and then in a test: the join was accepted. Such a node deletes whatever the ledger lacks, which may be the only copies. The test doesn't go as far as that. A forgotten node got in too.

**Cause.** [D9](D9.md)'s fix restores an identity without its high-water mark, and a join with no mark was taken for an empty directory's.

**Fix.** Each checkpoint has a copy of the mark, and an identity that is written again keeps it as an *earlier mark*. Any mark that a directory has ever had shows whether it is older than the last rebuild,
or than its name's member. So a join is judged by it as by a real one, and a rebuild lists that node's slivers. It shows nothing newer, so the node still joins as one whose disk has gone back.

A directory with slivers and not even that mark may be of any age. It is refused, and keeps its data, unless its node was in the last rebuild and has a number of its own. A rebuild refuses to take it for empty.

**The first fix** went by the node's number alone. An independent check found that a number inherited from a forgotten node let a left-out directory in, that a forgotten node's directory passed for its namesake's,
that a rebuild took such a directory for empty, and that a node newer than the last rebuild was shut out.

**Tests.** `a_node_that_a_rebuild_left_out_stays_out_though_it_has_lost_its_mark`, `a_retired_node_is_forgotten_and_stays_out`, `and_still_knows_a_mark_that_it_has_had`,
`nodes_whose_identities_have_rotted_are_not_taken_for_empty`.

**Cost.** A field in checkpoints, in the identity and in `Join`. Such a node's memo is gone, so a rebuild uses its slivers, but counts its shards as missing when it asks whether the list is complete.

**A second independent check,** by reading, followed a rotten identity through two rebuilds, with the node in either, both or neither, and found it judged as its real mark would be. A checkpoint of an earlier version gains its mark at the first start.
