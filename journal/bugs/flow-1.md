# flow-1: one full disk and one dead rack stopped all uploads

Outage. In 0.3.0. **Found by** an independent test.

**How it showed.** Another program filled one node's disk, and a rack died. Every upload got 503, though 17 sound nodes could have taken a detour.

**Cause.** Gateways counted a full node as away, and coordinators did not, so they found that the old volumes would do.

**Fix.** `Fault::Full` counts. A coordinator also asks each suspect for its `Fitness`, and judges that with the gateway's own function, since a diagnosis names only a node's worst fault. A fleet that is 90% full gets no detour, so none goes round the fleet's own full disks.

**Test.** `a_detour_opens_whenever_it_may_and_leaves_the_fleet_no_weaker_or_fuller`, `a_fleet_that_takes_no_more_parts_gets_no_detour_round_its_full_disks`, and `scripts/repros flow-1`, which CI runs.

**Cost.** None.
