# herald-5: `ledger rebuild` leaves no event

Promise. **Found by** an independent test of the events.

**How it shows.** After a rebuild the feed has nothing about it, though every blob has a new hold and a change has begun. Other commands that are given with the join secret have events. By the code, `--abandon-edits` also ends tokens and disables lifecycle rules without any, so an auditor who reads the feed can't tell that it has a gap.

**The promise.** 24: every write, deletion, grant and command leaves an event.

**Cause.** A rebuild's transactions have no `outcomes`, since they only replay, and `Txn::record_event` then records nothing.

**Fix.** `Remains::finish` adds a row with one `command` event that has the rebuild's `--abandon` flags. It is dated by the nodes' vote, as all that a rebuild writes is. Older programs can read it, so it doesn't wait for an upgrade.

**Tests.** `a_rebuild_leaves_an_event_that_outlasts_the_next`, and [the script](../../tests/regression/events/a-rebuild-leaves-no-event.py).
