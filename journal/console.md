# The console, and looking after a fleet

**No build step.** The console is eight small modules of plain JavaScript, included in the gateway as text. A framework would have made
`cargo build` need Node, or put a bundle in the repository. Its files are public and hold nothing; all its data comes from the API,
with a token that is kept for the tab only. A content security policy lets it load nothing else, and names are never parsed as HTML.

**One answer for both.** The console and `shardtide status` show the same `/v1/status`, so they can't disagree. "Safe to unplug" is worked
out by machine, since a retired node may share one with others that are still needed.

**The map** is a button for each node, made once and only recoloured. That gives clicks, focus and tooltips for nothing, and was quick
enough that I never tried a canvas. With 2,160 nodes in 54 racks, in headless Chromium on a busy machine:

| | |
| --- | --- |
| the status | 529 KB, fetched in 66 ms, about once a second while the tab is visible |
| recolouring a tenth of the nodes, with layout | 20 ms in the median of 21, and 66 ms at worst |
| `shardtide status` | 0.05 s; 20 lines during a change with 30 dead |

The screenshots showed two faults that no test had: an axis label cut off at 30,000 ms, and a time left of 15 minutes beside a bound
of two ([time-left.md](time-left.md)).

**The charts are one gateway's,** and say so. It keeps three rings of 120 slots, with latencies in classes 19% wide. Merging them would
take a list of gateways, which nothing else needs, and Prometheus does that already. They count requests, not bytes.

**Maintenance** is one time on a member, not a sixth state: a resting node that is silent is still `dead`, and counts against f. Only the
planner and the early change treat it differently. So it can't touch safety, and a forgotten one ends by itself.

**Whether the fleet can be planned for** is found by running the planner, not by a second rule that could drift from it. That can take
[hundreds of milliseconds](planner.md), so the answer is kept for 10 s, or until the fleet changes.

**Changing the secret** takes three rolling restarts, as a process reads it only when it starts. The test does all 27 restarts under an
editor who never retries, with each node holding exactly f, and no request failed. Running the example configurations found a real
bug: a switch such as `log-json` in a file made a debug build panic.

The systemd units have been checked with `systemd-analyze verify`, but not run under systemd.
