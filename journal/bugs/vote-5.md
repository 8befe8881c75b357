# vote-5: a link's age sides with one slow machine, and hides an overwrite

**Found by** an independent test of the vote on the date. It is open.

**How it showed.** The machine with the gateway and the coordinator was two hours slow, and every other clock was right. A link that was three hours old overwrote a master. The event was dated two hours back, so `undelete --since 1h` said that there was nothing to bring back.

**The promise.** No one machine's clock [decides a date](../../docs/operating.md#a-wrong-clock).

**Cause.** `clients_date` in `crates/s3/src/dates.rs` takes a link's `X-Amz-Date` for its client's clock, though it may be a week old. `Dates::by_client` then picks the slow side, against most machines.

**Suggested fix.** A link's date shows only that no earlier date is right. Let it choose only a later side.

**Test.** [The script](../../tests/regression/clocks/a-links-age-sides-with-one-slow-machine-and-hides-an-overwrite.py).
