# r3-operator-10: a slow disk under the primary and etcd's leader stops uploads for 20 s

A broken promise. **Found by** an independent test.

**How it showed.** In a new fleet one machine leads both PostgreSQL and etcd. With syncs of 0.5 to 0.7 s there, the primary was replaced after 17 to 22 s, where [the manual](../../docs/ledger.md) says 10. With etcd led elsewhere it took 8 s.

**Cause.** Such syncs don't cost etcd's leader its role, so each of the takeover's many calls to etcd waits for that disk.

**Fix.** On etcd's leader, `fleet up` reads each member's syncs from its metrics once a second. If its own took over 0.25 s, and another's under a quarter of that, it hands the role over. To do that only before a takeover would have added to the stall, and missed a slow disk under a standby. In one run the primary was then replaced after 8 s, where it took 25 with only the [other fixes](../two-sound-machines.md).

**Tests.** `only_a_slow_leader_gives_way_and_only_to_a_far_quicker_member`, and [a script](../../tests/regression/deploying/a-slow-disk-that-also-has-etcds-leader-stops-uploads-for-20-s.py), which CI leaves out, since it goes by the clock.

**Cost.** Three pages of metrics a second, on one machine.
