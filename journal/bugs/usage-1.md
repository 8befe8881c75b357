# usage-1: a rollback leaves the copy of a busy bucket out of step for good

**Found by** an independent test of the clients and connectors. **Fixed.**

**How it showed.** A versioned bucket had had over a page of events. An editor removed a key's newest version by its ID. `mirror --delete` first copied the master again, and only then removed the draft. So the copy had two versions where the original had one, and the current one had the draft's date. Every later run said "some with another date or ETag", and `"exact": false`. With fewer events the copy was exact.

**The promise.** [moving.md](../../docs/moving.md#a-second-site): the dates of every version are copied, in order.

**Cause.** `Mirror::round` in `crates/shardtide/src/mirror/rounds.rs` compares a key as it is now, but knows only the deletions in one page of events. A run with `--delete` begins at the bucket's first event, so it meets the key long before the removal's event. `Planner::twins` then takes the draft for one that must stay, and covers it. By reading, a follower that lags does the same, and a marker that is removed in one page stays at the copy for good if the version under it goes in a later one.

**Fix.** Before a plan leaves a version that only the copy has on top, or covers it, the mirror reads the removals in the original's events up to the present. That also covers a removal that comes during a round.

**Cost.** A request for each such key. A run that meets one reads the later events twice, and keeps their removals in memory until it has caught up.

**Tests.** `test_a_rollback_that_its_page_of_events_lacks_adds_no_version`, and [the script](../../tests/regression/mirror/a-rollback-leaves-a-busy-buckets-copy-out-of-step-for-good.py).
