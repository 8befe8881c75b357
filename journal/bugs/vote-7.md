# vote-7: while nodes were silent, one slow machine revived a token and a link

**Found by** an independent test of the [vote on the date](../date-vote.md). **Fixed.**

**How it showed.** The machine had the gateway, the coordinator and one of ten nodes. The gateway started while the others were silent. An expired token and an expired link each deleted a master.

**Cause.** Any one node's date passed for a check, also one on that machine. Links and forms needed none.

**Fix.** Tokens that expire, links and forms need the votes that [a new expiry does](vote-4.md). An operator's token gets in without them, so each edit checks the expiry again as it begins.

A link with a `response-` override, or with headers in its query, was judged by the gateway's own clock even with every node up. The [detour](../../crates/s3/src/detour.rs) had dropped its signature before the check. That now reads the link as it was sent.

**Tests.** `one_machine_of_many_judges_no_expiry`, `an_outvoted_clock_is_named_and_changes_nothing` for the detour, and `scripts/repros vote-7`.

**Cost.** They get 503 while only one machine with nodes has answered in the last minute, unless that [holds n − f shards](deep-3.md).
