# net-5: a successor whose link drops large packets makes a change take twice its bound (open)

**Found by** an independent test of the network.

**It takes.** One ordinary fault: a wrong MTU on a new machine's path to the other nodes.

**Trigger.** 11 nodes, of which one is replaced. Packets of over 1,400 bytes between the newcomer and the other nodes are dropped.

**Seen.** The bound is 20.3 s, and the change takes 40.9 s. The newcomer stores 0 bytes, and has no fault in `status`. With real data that is a week's change that takes two.

**Cause.** crates/node/src/heal/pass.rs, `ask_everyone` and `note_cut_off`, and crates/protocol/src/fleet/evidence/first_signs.rs, `failing`, judge reach by inventory queries and probes, which are small and pass. Calls for slivers that all time out are no sign, so the node passes for slow. From two minutes on, the diagnosis `stalled` should cover it, so only shorter bounds may be affected.

**The same mistake.** A newcomer that loses a quarter of its packets took 42.5 s of 21.2.

**Why it is open.** No fix has been tried yet. Suggested, from reading: set `failed_in` when a pass stores nothing and its calls for data timed out. Pad some probes to a full packet.

**Test.** `scripts/repros net-5` runs [its script](../../repros/net/a-successor-whose-link-drops-large-packets-makes-a-change-late.py), which is expected to show the bug.
