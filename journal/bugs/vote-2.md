# vote-2: a machine with two addresses has two votes on the date

**Found by** an independent test of the vote on the date. It is open.

**How it showed.** Three machines had nodes. The first also had the gateway and the coordinator, and one of its nodes advertised its IP address, where the others gave its name. With its clock wrong, a default of one day locked a file for compliance for 3,650 days, and an expired token deleted a master. `status` blamed the other two machines.

**The promise.** No one machine's clock [decides a date](../../docs/operating.md#a-wrong-clock).

**Cause.** `machine_of` in `crates/client/src/time/machines.rs` goes by the text of an address, so the machine counts twice. In `are_most` its gateway then breaks the tie of two against two, and no doubt is left.

**Suggested fix.** Count all the hosts that `compare_clocks` is given as this machine. `note_own_hosts` now drops the name.

**Test.** [The script](../../tests/regression/clocks/a-machine-with-two-addresses-has-two-votes.py).
