# vote-4: with no node up, one machine makes an hour's token last a month

**Found by** an independent test of the vote on the date. It is open.

**How it showed.** The machine with the coordinator came up before the nodes, 30 days ahead. There `token create --role admin --expires 1h --secret-file` made a token that lasted 721 hours. With the nodes up it is refused.

**The promise.** No one machine's clock [decides a date](../../docs/operating.md#a-wrong-clock).

**Cause.** `Dates::grant` in `crates/client/src/time/date.rs` asks only `agreed`, which passes when nothing was compared. And with no view, `hear_dates` in `crates/shardtide/src/coordinators.rs` doesn't even ask the coordinators.

**Suggested fix.** Refuse an expiry unless the date has been checked. A token with none can still be made.

**Test.** [The script](../../tests/regression/clocks/with-no-node-up-one-machine-makes-an-hours-token-last-a-month.py).
