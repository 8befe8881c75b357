# outside-1: a rebuild pointed a blob at its discarded copy, on retired nodes

**Found by** the outside tester.

**How it showed.** A file was uploaded twice, five nodes retired, and the ledger was rebuilt with them listed. When they were erased the file got 503 for good. So it did if the rebuild was resumed without them, or if the two uploads were cut differently.

**Cause.** A stripe's count of shards included retired nodes, so a copy that no change had handed over tied with the certified one. Retired nodes also became holders again. A run that resumed kept the counts of nodes that had gone.

**Fix.** A node that has handed everything over is a *source*: it is read from, but counts for nothing, and if it has retired is in no slice of the new committee. So every stripe that is kept, a spare too, has n − f shards without it, or is repaired first. If that fails it is named, and the sources in its volume stay previous holders. A run that resumes without a node counts again. The backup's copy is not preferred on a tie, since both then have the same shards on nodes that stay.

**Test.** `no_blob_and_no_slice_is_left_with_a_retired_node`, `a_run_that_resumes_counts_nothing_for_a_node_that_has_gone`. `it_goes_on_without_a_node_that_has_died_…` asserted the stage at which such a run goes on, and now that it counts again, reads no manifest again, and ends with every blob.

**Cost.** Discarded copies that were partly on retired nodes are repaired. Leaving a node out repeats the listing and the stages after it, but no reading of sound stripes.
