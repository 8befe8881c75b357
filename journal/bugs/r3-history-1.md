# r3-history-1: a listing showed files that the failover then lost

Found by an independent test of 5b7abb0a.

**How it showed.** The ledger's machine lost its link to the nodes. A listing got 200, with keys whose puts got 503, and the standby never had them.

**Cause.** `ask.rs` gave the answer whenever the nodes could not store its edits. That was meant for a fleet that is down or full, but a gateway that is cut off or fenced fails alike.

**Fix.** The answer is given only if nodes that say that they are full would have made the quorum. Otherwise it is 503. So while over f shards are down, a key or a bucket with an unconfirmed edit can't be read or listed.

**Test.** `no_answer_shows_an_edit_that_the_nodes_can_not_store_unless_they_are_full`.

**Cost.** See [the design](../one-history.md#what-it-costs).
