# net-5b: a link that drops large packets still makes a very short change late (open)

**Found by** the simulator, with a harsher form of [net-5](net-5.md)'s test.

**Trigger.** net-5's, with a `--dead-after` of 2 s and next to nothing stored.

**Seen.** The change gives up on the successor after 11.7 to 13.1 s, of a bound of 11.6. Nothing is lost or refused.

**Cause.** The node knows that the fault is its own only once two tries at copying and one at rebuilding have each timed out.

**Why it is open.** [handoff-2b](handoff-2b.md)'s fix saved 2 s of the 3.5. The rest would take shorter timeouts, which congestion needs, or a probe with large packets. No bound of over 15 s is affected.

**Test.** `a_link_that_drops_large_packets_makes_no_short_change_late`, which is expected to fail.
