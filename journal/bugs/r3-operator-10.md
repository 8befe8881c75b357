# r3-operator-10: a slow disk under the primary and etcd's leader stops uploads for 20 s

Promise. **Open.** An independent test found it in 0.3.0.

**How it shows.** In a new fleet one machine leads both PostgreSQL and etcd. With syncs of 0.5 to 0.7 s there, the primary was replaced after 17 to 22 s, where [the manual](../../docs/ledger.md) says 10. With etcd led elsewhere it took 8 s.

**Cause.** Such syncs don't cost etcd's leader its role, so each of the takeover's many calls to etcd waits for that disk.

**A fix, untried.** Move etcd's leadership off the accused machine before a takeover.

**Test.** [A script](../../tests/regression/deploying/a-slow-disk-that-also-has-etcds-leader-stops-uploads-for-20-s.py), which CI leaves out, since it goes by the clock.
