# change-23: under Red Stuff, the loss of a whole column makes a change late (partly fixed)

**How it showed.** `scripts/simulate 9501059 --rot` on 792a0ca, one seed of 2,000: a change took 15.9 s, of a bound of 12. That seed had two epochs' faults at once, but the same happens within f.
Seed 9502066 took 24.3 s of 22.9, with 2f shards down at once. It looks like the same at a limited rate, but was not traced.

**Cause.** Five evenly spaced shards carry each other's checksums. If all five are lost, what is rebuilt from symbols can't be checked, so their new holders fetch and decode every stripe of the volume, and go by its root.

1. They did that for one stripe at a time, each with its round of calls and its write.
2. A stripe is about 0.4 n times what one shard keeps of it, and the bound has no time for that.

**Fix,** of the first. Sixteen go side by side. With 500 small stripes the change takes 7.6 s, where it took 16.7 of 14.5.

**Still open,** the second. Where the repair rate is the limit, that fix gains nothing: with n = 50 the change gives up on the five at twice its bound. Nothing is lost, and they count against f until they have caught up. The grid keeps its bound.

It takes f of 5 or more. With n = 1,000 and shards lost at random, a volume's chance is 1 in 500 if f are lost at once, and 1 in 7 million in the brief's week, with 1.5% lost. That is arithmetic.

Keeping unchecked slivers would be punctual, and could store wrong ones. Sharing the decodes among the five still takes 4 T at n = 50, and 85 T at 1,000. What is left to try is to have the survivors decode, each for a share of the stripes, as on the grid.

**Tests.** `small_stripes_that_have_lost_a_whole_column_make_no_change_late`, and `the_loss_of_a_whole_column_makes_no_change_late`, which is expected to fail.

**Cost.** None known. The bytes in flight are reserved as before.

**An independent check** read the fix. The decodes are polled together, and none waits for a second reservation while it has one, so they can't deadlock. What they make fits the batch's memory permit.
One that fails ends the others of its batch, which wastes up to 12 MiB of the rate. The first committee gives each node a run of shards, so no one node starts with a whole column.
