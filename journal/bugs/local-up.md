# local-up: a new cluster warned of a gateway that was ready

**Seen.** `status_warns_of_a_fleet_that_cannot_be_planned_for` once found "Gateways that can't save uploads" right after `local up`.

**Cause.** By reading: the gateway's last word to the coordinators was from before there was a committee, and `local up` had asked only the gateway.

**Fix.** It also waits, for up to 10 s, until `status` has the newer word.

**Test.** `a_first_start_waits_until_status_has_the_gateways_as_ready`.

**Cost.** A first start can take two heartbeats longer.
