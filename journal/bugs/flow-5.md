# flow-5: a detour left over 2f shards in one rack, whose loss then took certified blobs

Loss, beyond f. In 0.3.0. **Found by** an independent test.

**How it showed.** Five racks had 200 shards each. One was away for seconds, and 8 uploads were certified. Another was lost 45 s after its return. The older blobs were read, and all 8 were lost. No change began to repair the older ones, and `/readyz/reads` failed.

**Cause.** `plan_one_more` tried limits for a domain up to 2f, and then none at all, so four racks got 250 shards each. Those 250 also counted as a general outage, in which no change starts.

**Fix.** A domain gets at most 2f shards of a detour, or as many as it has of a usual volume. Gateways write to no detour that is past that, such as one that 0.3.0 has opened. Whether there is an outage, and whether a gateway is ready for reads, go by the usual volumes. `status` says when its thickest domain is a detour's, and names its lost blobs though the gateways are ready. [The decision](../limits-of-a-detour.md) has the options.

**Test.** `a_detour_opens_whenever_it_may_and_leaves_the_fleet_no_weaker_or_fuller`, `five_racks_of_2f_get_no_detour_and_write_to_none_that_an_earlier_release_has_opened`, and `scripts/repros flow-5`.

**Cost.** With five racks, uploads wait while one is away: until it is back or a change replaces it, after 30 s to 2 minutes.

**What is left.** With ten racks a detour has 125 shards in each of eight. So the loss of two of them before the next change takes what was saved in the outage, and nothing else. `status` says so.
