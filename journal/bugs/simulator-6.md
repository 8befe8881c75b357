# simulator-6: on the grid, new holders received 1.3 times what they stored

**How it showed.** When all 50 nodes were replaced and five of the leavers crashed, new holders received 1.29 to 1.37 times what they stored, where 1.15 is promised. It depended on which leavers
crashed: where their loss takes decodes and not sums, leavers did the work already.

**Cause.** A sum is made by a node that has one of its terms. To spare the leavers, a stripe waits until its terms have been copied, and then only new holders were chosen. Each received the other three terms or more.

**Fix.** If new holders have all the terms, one of their predecessors fetches them and adds them up. It reads nothing, so it is still spared. The same storm gives 1.09 to 1.10, in four seeds. At a very low rate [there was a second cause](simulator-6b.md).

**Tests.** `new_holders_receive_little_more_than_they_store_whichever_leavers_crash`, and three rows of `a_holder_plans_for_all_of_a_stripes_losses`.

**Cost.** One more term of such a sum crosses the network. A predecessor that has just failed costs a try.

Red Stuff's 1.29 and 1.83 bytes for each byte rebuilt, on [crowded machines](../real-machines.md#250-machines), have another cause: it has no sums.

**An independent check** read the new path for wrong bytes, and found no way to them. A predecessor runs the same code as any other survivor, is told which node has each term, uses nothing of its own,
and sends a sum only if it matches the gateway's checksum. One that fails is passed over for the rest of the pass. No fault was injected into a predecessor beyond what the simulator's seeds do.
