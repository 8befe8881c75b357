# vote-7: while nodes were silent, one slow machine revived a token and a link

**Found by** an independent test of the [vote on the date](../date-vote.md).

**How it showed.** The machine had the gateway, the coordinator and one of ten nodes. The gateway started while the others were silent. An expired token and an expired link each deleted a master.

**Cause.** Any one node's date passed for a check, also one on that machine. Links and forms needed none.

**Fix.** Tokens that expire, links and forms need the votes that [a new expiry does](vote-4.md). An operator's token gets in without them, so each edit checks the expiry again as it begins.

**Test.** `scripts/repros vote-7`.

**Cost.** They get 503 while only one machine with nodes has answered in the last minute, unless that has most of the nodes.
