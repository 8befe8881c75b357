# fleet-4: "Can unplug" named the machine that had the ledger

**Found by** an independent test of `scripts/fleet` and local clusters.

**Seen.** A machine whose node had retired also had the only coordinator. Once it was unplugged, every request got 503.

**Cause.** Only nodes were counted.

**Fix.** A machine is in use if a gateway, coordinator or standby that has not stopped is named after it, or the ledger's URL has it. `scripts/fleet` names them by the machine's line.

**Test.** `a_machine_that_has_another_role_is_not_safe_to_unplug`.

**Cost.** None. See also [racks-3](racks-3.md).
