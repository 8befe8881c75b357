# herald-4: a fast coordinator that starts before the gateways dates the feed

Wrong. **Found by** an independent test of the events.

**How it shows.** A coordinator comes up a year fast, as after a power cut, and the gateways 20 s later. Every node's clock is right. Meanwhile a lifecycle rule removes a lone delete marker. The clock is then set right, but for the next year:

- that event is dated in the future;
- `events --since 3s` gives every event from that one on, however old;
- `undelete --since` takes a date whose grace is over, in any bucket, brings back another value than the key had then, and exits with 0.

**The promise.** No one machine's clock decides a date, and "an outvoted clock changes no date". `--since` is refused beyond the grace.

**Cause.** Only gateways report the voted date to a coordinator. With no report, `ReportedDate` gives the machine's own, for the event and for its row of the record of edits. Rows' IDs never go back, so every later row has that date too, and both searches by time go by those IDs. By the code, a row for a node's new secret or its retirement does the same, and so does a row that `ledger rebuild` adds ([cellar-1](cellar-1.md)). The scrub takes its dates from there too (`SyncedScrubs::now`), so `last_checked` may then lie in the future. Those were not tried.

**Fix.** None yet. A coordinator could make no row of its own until its clock has been checked, or date it by the ledger's clock from the row before.

**Test.** [The script](../../tests/regression/clocks/a-fast-coordinator-that-starts-before-the-gateways-dates-the-feed.py).
