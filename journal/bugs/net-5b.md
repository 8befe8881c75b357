# net-5b: a link that dropped large packets still made a very short change late

**Found by** the simulator, with a harsher form of [net-5](net-5.md)'s test.

**Trigger.** net-5's, with a `--dead-after` of 2 s and next to nothing stored.

**Seen.** The change gives up on the successor after 11.7 to 13.1 s, of a bound of 11.6. Nothing is lost or refused.

**Cause.** The node knows that the fault is its own only once two tries at copying and one at rebuilding have each timed out.

**Fix.** [handoff-2b](handoff-2b.md)'s had saved 2 s of the 3.5. Now the first timeout has the node [probe its peers](zeroes-2.md) with 10 KB each way, so it knows after two timeouts.
The change finishes in 10.6 to 10.7 s, in four seeds.

**Test.** `a_link_that_drops_large_packets_makes_no_short_change_late`.
