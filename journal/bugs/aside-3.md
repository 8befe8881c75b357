# aside-3: a flash node whose log has been overwritten with garbage keeps that space, and if it is three quarters full it never heals

**Found by** an independent test of the fixes to the store. No data is lost, but the node counts against f.

**Cause.** Since [aside-1](aside-1.md)'s fix only what is set aside is freed on an entry's word, and garbage in records that a checkpoint has flushed is only doubted. That fix stays, since aside-1 destroyed sound slivers.

**Open.** No fix has been tried. Also free a sliver whose own record doesn't parse.

**Test.** `scripts/repros aside-3`, which is expected to show it.
