# recovery-2h: a newcomer that froze at its switch stands for its shards in a rebuild (open)

**Seen.** In seed 11003603 of f5fe1444 a rebuild went on without two nodes that alone had 12 slivers of a stripe, where f was 10. It should have refused. The stripe was healed, and no blob that was still held seems to have been given up.
With more missing, `--abandon-fragments` could give up blobs that the unlisted nodes would have saved.

**Cause.** A newcomer froze as a switch gave it one of those nodes' shards, and then took only new uploads. Probably its memo, which is of the epoch before and names no slice, is too old for `is_late` in `coverage.rs`, so its partial copies count as whole.
That is read from the log and the code, and not proved.

**Why it is open.** It was found too late to test a fix, and none was tried. List every node that has data.

**Test.** `a_newcomer_that_froze_at_its_switch_does_not_stand_for_its_shards_in_a_rebuild` replays that seed, and is expected to fail. Any change to the code may give the seed another history, without fixing this.
