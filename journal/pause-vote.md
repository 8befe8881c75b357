# Who says whether a gateway was paused

A gateway finds a pause of its whole machine by the nodes' dates ([order-of-edits](order-of-edits.md)). It asked the nine nodes with the lowest IDs, and the first three answers decided. Those were as a rule one machine's, which could [hide a pause](bugs/commit-1.md) or [make one up](bugs/commit-3.md).

Now it asks up to nine machines, and each has [one vote](../crates/client/src/time/pause_vote.rs). A node's date counts only if its run of dates reaches back to the last verdict. A check passes if more machines are steady than have leapt, and they are at least two, since one may be the gateway's own. One will do if it [holds n − f shards](date-vote.md#when-one-machine-will-do).

The voters were first chosen among the mark replicas. A switch could then replace them all, and [edits were refused](bugs/new-voters.md). Now five seats go to nodes that can already vote, and the rest to any member, also one that is only joining.

| option | why not |
| --- | --- |
| a vote for each failure domain | a domain may be a rack, or one disk. The host in a node's address is the machine, and domains stand in only on loopback |
| nodes send their boot ID | it changes a message, and all the machines of a test would be one |
| the first two steady machines decide | quicker, but wrong wherever one machine passes for several |
| store every outvoted leap, and count the node as steady from then on | a pause between two answers of one check would turn that node into a vote against the pause. It abstains for one check instead |
| every n-th node of the fleet | each change of the fleet would replace all the voters at once |

None of those was built or timed. Short pauses now add up too: a node's offset may gain only a tenth of the time that passes.

**What is left,** by reading. While too few machines answer, holds and operators' commands go by the stamps alone. A pause before a gateway's very first check isn't noticed. With three machines, steps of two within a second are a tie.
