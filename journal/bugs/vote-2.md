# vote-2: a machine with two addresses had two votes

**Found by** an independent test of the [vote on the date](../date-vote.md).

**How it showed.** Of three machines with nodes, one had the gateway and the coordinator too. Its clock locked an object for ten years, and revived a token.

**Cause.** Machines were told apart by the text of their addresses. One of its nodes gave its IP address, and the others its name.

**Fix.** A name goes by the IP address that its connection has reached, and all of the gateway's own names and addresses are one machine. The vote on pauses goes by the same.

**Test.** `a_machine_is_one_by_whatever_name_or_address`, and `scripts/repros vote-2`.

**Cost.** None.
