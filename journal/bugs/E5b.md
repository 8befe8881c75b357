# E5b: a short outage of the coordinators added to a node's silence

**How it showed.** With a dead-after of 10 s, a node was away for 7 s, and then no coordinator heard anybody for 4. A change that was due then replaced it.

**Cause.** Silence was the ledger's time since the last heartbeat. `Fleet::diagnose` notices an outage only once the others have been silent for half of dead-after.

**Fix.** [Time in which no node at all was heard](../../crates/protocol/src/fleet/evidence/deafness.rs) counts towards no replacement, for silence or for failed probes. A silent node still counts
against f after dead-after, since every node may really have gone. The judge no longer excuses such a replacement.

**Tests.** `a_short_outage_of_the_coordinators_adds_to_no_nodes_silence`, `nor_to_the_time_for_which_a_node_cannot_be_called`,
`short_outages_do_not_put_off_the_replacement_of_a_dead_node_for_ever`, and `healthy-nodes-stay`.

**Cost.** A dead node is replaced that much later. Three fields in the liveness record, with defaults.

**What remains.** A gap of under two heartbeats and a quarter of a second can't be told from the usual ones, and still counts.

**An independent check** found that the fix put off replacements behind a busy ledger. It looked for gaps between each node's *latest* heartbeats, so if liveness was updated only every 4 s, most of that time passed for
deafness, though nodes were heard every second. A dead node was then replaced several times later, or never if the others called in step, and one that couldn't be called was named as late. The gaps are now those
between all the heartbeats of an update (`a_busy_ledger_does_not_put_off_the_replacement_of_a_failed_node`). Of heartbeats that a coordinator refuses it still keeps only each node's latest.
