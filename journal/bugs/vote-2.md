# vote-2, vote-3: machines were told apart by the text of their addresses

**Found by** an independent test of the [vote on the date](../date-vote.md).

| ID | how it showed | cause |
| --- | --- | --- |
| vote-2 | Of three machines with nodes, one had the gateway and the coordinator too. Its clock locked an object for ten years, and revived a token | One of its nodes gave its IP address and the others its name, so it had two votes, and broke the tie |
| vote-3 | Of four machines, two had nodes. One of those was fast, so tokens were refused, and so were locks | No name counted as another machine than the gateway's, so three against one was a tie |

**Fix.** A name goes by the IP address that its connection has reached. All of the gateway's own names and addresses are one machine, and any other address is another. The vote on pauses goes by the same.

**Test.** `a_machine_is_one_by_whatever_name_or_address`, and `scripts/repros vote-2 vote-3`.

**Cost.** None.
