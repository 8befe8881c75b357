# change-19b: healing two epochs' rot at once can outlast the bound (open)

**How it shows.** `scripts/simulate 1 --failed-holder rots-overlap`. On the grid with n = 10, holders of f shards rotted in the last epoch, and f more rot while those are being healed.
Three seeds of four took 176 to 195 s, of a bound of 164.6. Nothing is lost, and no sound node is given up on. Red Stuff keeps its bound.
It is the same if the second f crash. That showed in `scripts/simulate 720332 --rot` just after change-19 was mended: 68 s of 64.5.

**Cause.** The change may give up on only f shards, so it has to heal the other f. But all 2f heal side by side, and share the helpers' rate. Each decode reads every sound helper,
and damage comes to light piece by piece, so a stripe is decoded more than once. The bound has 1.5 T for that.

**A fix to try.** Have helpers serve the f shards that are nearest to whole first. Or give the bound a second scan for it, which every change would then be told.

**Test.** `healing_two_epochs_of_rot_at_once_makes_no_change_late`, expected to fail.
