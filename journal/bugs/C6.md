# C6: a fleet whose processors are saturated collapses

**Fixed,** but for a change on saturated processors.

**How it showed.** With 2,000 nodes on a host that withheld half of its processors, a change took 79 s of 74, four requests outlasted 60 s, and nodes were called dead 1,030 times: see
[the runs](../rebuild-order.md#left). It takes less: with 400 nodes on two cores, 300 uploads a minute and 32 leavers that crash, no upload succeeded for 55 s, and 418 requests
outlasted 60 s. No byte was wrong, and it recovered once the load stopped.

**Causes.** Three things feed themselves.

- **A gateway bounds its work in bytes, and not in time.** It takes on over 30 s of uploads. Their editors give up and send them again, and the nodes store and then delete what was
  delivered. A delivery that outlasts its 20 s is sent again too, which may be why [a gateway on a full network](../real-machines.md#2000-nodes-with-whole-machines-replaced) sent 3.3 bytes for 2.4.
- **A coordinator that is starved refuses heartbeats,** and each node then called every coordinator about three times a second. Uploads fail meanwhile with "the ledger is unreachable".
  After one quick try a node now waits a whole heartbeat (`a_node_whose_heartbeats_are_refused_sends_no_more_than_usual`), which can make it 0.75 s later to find that a coordinator is back.
  Each heartbeat still goes to every coordinator, since any of them may be the next to get the lock. That wasn't run on a saturated fleet.
- **A node that has missed one write calls 900 helpers for it,** and when many do, the handshakes queue ahead of heartbeats. On 400 real nodes each such repair cost about 0.3 s of
  processor time, but 121 of them were healed with no false death. In the simulator, where nothing has priority, all 50 nodes count as failed.

**What failed.** Once a stripe had taken 5 s, a gateway took on only as many as it had got done in the last 10 s. In a model of a shared bottleneck that raised what was saved from nothing to over
nine tenths of the capacity. But 200 real nodes on one core, offered 480 uploads a minute, still missed their limits in every run, and not clearly by less: the longest stall was 21 s against 54
in one pair and 9 against 28 in another, and a third showed no gain. The machine was busy with other work. Fewer than 32 clients may not be refused, and that many at each of two gateways
were already 20 s of work. It was not kept.

**Fix.** [Admission by delay](../admission.md), in which the 32 wait at the door and not at the nodes, and turns for the repair of missed writes.

**Tests.** `missed_writes_on_a_crowded_machine_get_no_node_called_dead` and `a_flood_costs_little_throughput_no_read_and_nothing_afterwards`.

**Still open.** Editors [give way](../full-processors.md) to repair, but too little: with a hundred nodes to a saturated core, a change may outlast its bound, with or without a flood.
