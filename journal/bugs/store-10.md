# store-10: a bad sector in a header costs all the slivers that it describes (open)

**How it shows.** One bad sector costs a node one extent's part of a slice, up to 2 MB, or in the log's tail one put or append. The node stops claiming them, and they are healed.

**Cause.** Both copies of a short header lie in one sector, and nothing else has its slivers' roots and checksums.

**Why it is open.** A second copy in another sector is a new format, costs a block for each header, and wouldn't help the files that exist. It hasn't been tried.

**Test.** `a_bad_sector_in_a_header_costs_only_what_lies_in_that_sector`, which is expected to fail.
