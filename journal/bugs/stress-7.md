# stress-7: a change of a small archive copied more than its plan said

**Found by** an independent test under load, and by CI.

**Seen.** With four blobs of 300 KB under Red Stuff, changes copied from 0.39 to 1.92 times their plans. `uploading_flat_out_adds_nothing_to_what_a_change_moves` failed one run in twelve.

**Cause.** There were two. A plan took each slice to hold its volume's mean, while a short stripe's slivers differ in length under Red Stuff. And it went by a snapshot, which lacked what was certified before the switch.

**Fix.** Both errors shrink as stripes add up. So with at most 4,096 stripes, `epoch plan` and the switch count the slivers that move, in their own transactions. The figure is then exact, to the byte.

Two other ways were weighed. Taking every sliver for the longest makes the plan an upper bound, and too high by more than the promised 10%. The sizes that nodes report include garbage, and are a heartbeat old.

**Test.** `a_handoff_of_a_few_small_blobs_copies_what_its_plan_said`, on both codes, and `scripts/repros stress-7`. The test that failed by chance is unchanged.

**Cost.** In such an archive, one more round trip under the ledger's lock at each switch, of up to 4,096 rows. `epoch plan` takes one more transaction.
