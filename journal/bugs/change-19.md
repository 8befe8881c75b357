# change-19: healing can leave no time for reading back (open)

**How it shows.** One `scripts/simulate --rot` seed in about 450 overran its bound, and lost nothing: 720332, on 367f6cb. On the grid, f shards had rotted in the last epoch, and f more
rotted late in this change. The change took 84 s of a bound of 64.5, and gave up on one sound helper, within f.

**Cause,** from the log. Healing both took the helpers' whole repair rate, and [reading back](change-4.md) goes behind repair. The bound has no time for healing 2f shards late in a change.

**Test.** None yet. A seed is another run after any change to the code, and no script deals this every time.
