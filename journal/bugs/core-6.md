# core-6: under Red Stuff a rebuild was served from released copies, by a few old nodes

**Found by** an independent test of the core.

**How it showed.** Six nodes grew to 30, and within `--delete-after` one crashed. Five old nodes each read 4.8 times what they held, and the change took 128 s of 107.

**Cause.** A node answers for every slice on its disk, and helpers were taken in the order of their numbers.

**Fix.** What a node neither holds nor keeps is a source of its own. It is spared as a leaver is, and asked last. A lost shard is still copied from it.

**Test.** `a_shard_is_asked_of_its_holder_and_not_of_a_node_that_has_yet_to_delete_it`.

**Cost.** None.
