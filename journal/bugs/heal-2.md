# heal-2: a new volume put racks over f while one was in maintenance

**Found by** an independent test of the core.

**How it showed.** Ten like racks had grown, so the fleet was due another volume, and one rack was in maintenance at the switch. Another got 24 of that volume's 200 shards, with f = 20, and its outage refused half of all uploads.

**Cause.** The planner insisted on the new volumes, which nine racks can't hold within f, and so dropped the limit as in [heal-1](heal-1.md).

**Fix.** Before it raises the limit it tries the same one without new volumes.

**Test.** `a_new_volume_waits_for_a_rack_that_is_in_maintenance`.

**Cost.** The volume comes a change later.
