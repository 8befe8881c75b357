# herald-3: a coordinator's fast clock lets `undelete --since` reach beyond the grace

Wrong. **Fixed. Found by** an independent test of the events.

**How it shows.** The coordinator's clock is two hours fast, and the gateway and the nodes outvote it. A job overwrites a master, and again after the grace period. `undelete --since` a date before both should refuse. It brings back the job's first output instead, and exits with 0.

**The promise.** `--since` brings back the version that the key had then, and "is refused if the grace of anything that was done to the bucket since then is over". No one machine's clock decides a date.

**Cause.** `age_of_last_before`, in `ledger/src/events.rs`, measures the age of the last expired event by the coordinator's own clock, though rows have the voted date. The command subtracts that `reach_seconds` from the gateway's date. `hidden` in `hidden_list.rs` reads the same clock.

**Fix.** `ListHidden` carries the gateway's voted date, as `ListEvents` does, and the page reads no other.

**Cost.** A field in that call.

**Test.** [The script](../../tests/regression/clocks/a-coordinators-fast-clock-lets-undelete-since-reach-beyond-the-grace.py).
