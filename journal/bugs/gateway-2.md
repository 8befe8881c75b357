# gateway-2: abandoned reads swamped the nodes

**Seen.** Sixteen clients that asked for a blob and hung up took a node from 35 MB to 1.2 GB, and an honest read waited 15 s. Nobody got 503.

**Cause.** A download freed its memory permits when it was dropped, but its calls to the nodes went on. So admission saw an idle gateway. The same was true of
reading parts back for a completion, of encoding and sending an abandoned upload's stripes, and of checks of a blob's health, which had no bound at all.

**Fix.** A piece of a read, the sealing of a stripe and a round of its delivery each own their permit, and run to their end. At most 16 checks of health run at once.

**Test.** `abandoned_reads_ask_the_nodes_for_no_more_than_there_is_memory_for`, `abandoned_uploads_and_health_checks_leave_the_nodes_little_to_do`.

**Cost.** The pieces that were on their way when a reader left are verified for nothing. A completion now waits for 2 MB of the saving pool, as any stripe does.

**An independent check** followed each permit through reads, completions, sealing and delivery, and found none that is freed before its work ends, and no cycle among the pools.

**Later,** the first test failed on a busy machine, and was right. A piece was charged for its bytes, but whole rows are fetched for it, so small pieces and short ranges
escaped the bound. A piece is now charged for its rows until it has arrived (`abandoned_reads_of_one_byte_are_charged_for_the_rows_that_they_fetch`).
So a gateway with little memory runs fewer small reads at once.
