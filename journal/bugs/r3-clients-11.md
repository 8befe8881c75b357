# r3-clients-11: `events --post --since 0s` misses what is saved before its gateway first answers

Promise. **Open.** An independent test found it in 0.3.0.

**How it shows.** The command is first started while its gateway is down. A put through another gateway meanwhile is never posted.

**Cause.** It notes when it began only after it has waited for `status` (shardtide/src/events/mod.rs).

**A fix, untried.** Note the time first.

**Test.** [A script](../../tests/regression/events/a-feed-that-starts-in-an-outage-misses-puts.py), which is expected to show it.
