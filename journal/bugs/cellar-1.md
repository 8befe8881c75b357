# cellar-1: a rebuild with a fast clock dates every later check in the future

Wrong. **Found by** an independent test of the operator's tools.

**How it shows.** `ledger rebuild` runs on a machine whose clock is 90 days fast, and every other clock is right. It gives no warning. A blob that is newer than the backup then has that date as `certified`. After one `fsck`, its `last_checked` is 90 days ahead too. So a report of the blobs that are overdue for a check can't name it until then.

**The promise.** No one machine's clock decides a date. Also 9: every sliver has been verified since `last_checked`.

**Cause.** The rebuild dates such a blob by its own machine's clock: only gateways report the voted date to the ledger, and none runs. `protocol::fixity::last_checked` then raises the date of every check to that of the certificate.

**Fix.** Before it writes anything, the rebuild asks every node for its date, and [goes by the median](../../crates/recovery/src/date.rs) of their machines. Its own machine may be one of those, so it votes only if there is just one. A tie goes to the earlier date, since a later one overstates checks. It says so if its own clock is over 2 s from the result.

The same clock also dated the rebuild's rows in the record of edits, and decided whether a lock had ended where two histories meet, and whether the rows before a gap had expired. Those now take the earlier of the vote and the machine's own date, so neither ends anything alone.

To refuse a rebuild with a wrong clock would have been shorter. But the wrong clocks may be the nodes', and the whole fleet waits for it.

**Test.** `a_rebuild_on_a_machine_with_a_wrong_clock_dates_blobs_by_the_nodes`, `no_one_machine_puts_the_date_forward_and_two_outvote_it_either_way`, and [the script](../../tests/regression/rebuild/a-rebuild-with-a-fast-clock-dates-every-later-check-in-the-future.py).

**Cost.** One call to each node. With only two machines to compare, a slow one makes `certified` too early. If most machines with nodes are fast, it is too late, as the gateways' own dates then are. A ledger that was rebuilt with a fast clock before this fix keeps its dates.
