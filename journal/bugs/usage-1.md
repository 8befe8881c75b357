# usage-1: a rollback leaves the copy of a busy bucket out of step for good

**Found by** an independent test of the clients and connectors. It is open.

**How it showed.** A versioned bucket had had over a page of events. An editor removed a key's newest version by its ID. `mirror --delete` first copied the master again, and only then removed the draft. So the copy had two versions where the original had one, and the current one had the draft's date. Every later run said "some with another date or ETag", and `"exact": false`. With fewer events the copy was exact.

**The promise.** [moving.md](../../docs/moving.md#a-second-site): the dates of every version are copied, in order.

**Cause.** `Mirror::round` in `crates/shardtide/src/mirror/rounds.rs` compares a key as it is now, but knows only the deletions in one page of events. A run with `--delete` begins at the bucket's first event, so it meets the key long before the removal's event. `Planner::twins` then takes the draft for one that must stay, and covers it. By reading, a follower that lags does the same, and a marker that is removed in one page stays at the copy for good if the version under it goes in a later one.

**Suggested fix.** Before a plan covers a version that only the copy has, read that key's events up to the present. Or gather the deletions of all pages before any key is compared.

**Test.** [The script](../../tests/regression/mirror/a-rollback-leaves-a-busy-buckets-copy-out-of-step-for-good.py).
