# editor-8: one wrong machine made MinIO's second put fail

**Found by** an independent test of the clients and connectors.

**How it showed.** A machine with a coordinator and one of two gateways was 30 s fast. Of two like puts in one second, the one through that gateway got 503, and so did its retries.

**Cause.** The fix of [tries-7](tries-7.md) compared when they came by each gateway's vote on the date, in which that machine has two votes of three.

**Fix.** It goes by the nodes' middle clock. Only differences count, so that needn't be right, and it is the same for every gateway.

**Test.** `gateways_share_a_date_though_one_is_on_a_coordinators_wrong_machine`. `scripts/repros editor-8` runs the script that first showed it.

**Cost.** None.
