# upgrade-table, finish-race: `upgrade` missed a gateway that had just started

**Found by** independent tests of [the packaged fleet](../first-use.md) and of [rolling upgrades](../rolling-upgrades.md).

**How it showed.** Seconds after its `/readyz` was 200, `upgrade` had a restarted gateway as not running, with its former version. In an old gateway's first half second `--finish` passed, and shut it out.

**Cause.** A gateway was ready before it had announced itself, and a coordinator kept most announcements in memory for two heartbeats.

**Fix.** A coordinator writes each start's first announcement to the ledger before it answers. A gateway sends that as soon as all else is ready, and both `/readyz` and `/readyz/reads` wait for the answer.

A gateway of 0.2.0 can't be taught that. So the finish from version 11 first waits 3 s, which covers such a gateway's first two announcements.

**Tests.** `a_gateway_is_listed_as_running_by_the_time_that_it_is_ready`, `every_coordinator_knows_a_gateways_version_from_its_first_announcement`, `a_finish_waits_for_a_gateway_of_0_2_0_that_has_yet_to_announce_itself`.

**Cost.** One transaction at each start of a gateway, and 3 s for that finish.

**Left.** An old gateway that starts while `--finish` runs, or that reaches no coordinator in those 3 s, is refused like one that starts afterwards. A coordinator of 0.2.0 still lists gateways late, but holds the finish up itself.
