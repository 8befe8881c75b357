# stall-1: after a stall of the ledger, a delete removed a master that came 9 s later

**Found by** an independent test of the order of edits.

**How it showed.** The ledger stalled for 14 s. A delete was sent, and 9 s later the last byte of a master. The master was confirmed when the ledger was back, and then the delete removed it.
So did a delete that had waited in a paused gateway. If that gateway's clocks had stood still too, it didn't even know of its pause.

**Cause.** Leeways and pauses were measured on the ledger's clock, for which a stall of any length takes a second at most.

**Fix.** Each edit says since when its gateway has seen that clock keep pace, and no leeway from before then passes it. After a stall a gateway also checks its own clock against the coordinator's date.
[order-of-edits](../order-of-edits.md#when-the-ledgers-clock-stands-still) has the argument, the other designs, and what is left.

**Test.** `no_deletion_that_has_waited_through_a_stall_of_the_ledger_follows_a_later_master`, `no_leeway_reaches_across_a_stall`, and those in [ledger_clock.rs](../../crates/client/src/time/ledger_clock.rs). `scripts/repros stall-1` has a gateway whose clocks stand still.

**Cost.** For 3.2 s after a stall or a gateway's start, and for an operator's command, an edit reads one more row for each of its subjects, and may write it. So does one with a leeway read one.
A request that waits through a stall may get 503 for its own client's last edit, if that came just before the stall. If coordinators' dates are over 2 s apart, a gateway that changes between them in a stall takes that for a pause.
