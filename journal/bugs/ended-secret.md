# ended-secret: a retired node's secret worked again after a rebuild

**Found by** a reading of the project's own notes.

**How it showed.** `retire` exited with 0 though too few nodes had stored it. Only the gateway's log said so. If the ledger was then lost, the node stayed, and so did its secret.

**Cause.** The command must work with no node up, and so took that for success.

**Fix.** `retire` and `maintenance` still take effect then, but answer 503 and exit with 75, and say which it is.

**Cost.** A script that retires nodes while over f shards are away may get 75.

**Left.** A renewed secret ends the old one when its node joins, which no command answers for. The nodes get that row with the next edit or fetch.

**Test.** `a_node_can_be_retired_while_too_few_are_up_to_store_that`, which used to expect 0.
