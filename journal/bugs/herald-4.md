# herald-4: a fast coordinator that starts before the gateways dates the feed

Wrong. **Fixed. Found by** an independent test of the events.

**How it shows.** A coordinator comes up a year fast, as after a power cut, and the gateways 20 s later. Every node's clock is right. Meanwhile a lifecycle rule removes a lone delete marker. The clock is then set right, but for the next year:

- that event is dated in the future;
- `events --since 3s` gives every event from that one on, however old;
- `undelete --since` takes a date whose grace is over, in any bucket, brings back another value than the key had then, and exits with 0.

**The promise.** No one machine's clock decides a date, and "an outvoted clock changes no date". `--since` is refused beyond the grace.

**Cause.** Only gateways report the voted date to a coordinator. With no report, `ReportedDate` gives the machine's own, for the event and for its row of the record of edits. Rows' IDs never go back, so every later row has that date too, and both searches by time go by those IDs. By the code, a row for a node's new secret or its retirement does the same, and so does a row that `ledger rebuild` adds ([cellar-1](cellar-1.md)). The scrub takes its dates from there too (`SyncedScrubs::now`), so `last_checked` may then lie in the future. Those were not tried.

**Fix.** A gateway now also tells a coordinator that its clock is right, and a rule removes no version until one has checked it.

A change that starts by itself, or a node's new secret, can't wait for a gateway. So neither search trusts the rows' dates any more, which also mends a ledger that has such a row already:

- `undelete`'s reach ends with the grace if the ledger's clock shows an event to be older than its row says.
- `events --since` goes by an event's own date if its row's lies in the future.

To date such a row by the ledger's clock from the row before was weighed. That clock stands still in an outage, so a search would miss the row afterwards, which is worse than to give too many.

**Cost.** A small call each second from each gateway to each coordinator, and one more query for each page of hidden versions. Rules wait while no gateway runs.

**A change.** It was thought that a change which starts by itself has a misdated event, which would have to wait in the fleet for a gateway. It has no event. Two other things were dated by the coordinator alone:

- The event of an operator's `epoch advance`. That always passes a gateway, which now gives its date, as for any edit.
- The beginning of a change's reading back, and of a scrub. So `last_checked` lay a year ahead, and said for that long that every sliver had just been verified. A clock that no gateway has checked now counts only as far as the ledger's has run since the last change. After an outage that is too early, which is the safe side.

A command that is given with the join secret holds its own vote of the clocks, so nothing has to wait.

**Tests.** `a_coordinator_whose_fast_clock_is_unchecked_dates_no_check_in_the_future`, `an_advance_is_dated_by_its_gateway`, `a_row_from_a_fast_clock_misleads_no_search_by_time`, and [the script](../../tests/regression/clocks/a-fast-coordinator-that-starts-before-the-gateways-dates-the-feed.py), which now keeps the fast clock until the rule has run.
`a_lifecycle_rule_whose_withdrawal_was_lost_removes_nothing` now reports the clock as a gateway would, or it would pass for the wrong reason.
