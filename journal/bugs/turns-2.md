# turns-2: a bound that rot had raised prolonged the wait for failed holders

**Found by** seed 8 of `--case in-turns`, with the fix of [turns-1](turns-1.md).

**Seen.** Rot raised a bound of 12.5 s by 8 s, and the change waited all of that for a holder whose disk took no writes.

**Cause.** A change had one deadline. `allow_for_suspects` moves it, so that sound holders can read the suspect leases, and `blocker` went by it to give up on failed ones.

**Fix.** The change keeps what rot has added, in bytes, so that it follows the repair rate. Holders that have failed in it, or have found damage, are given up on that much sooner, within f.

**Cost.** Such a holder that is still reading then is overdue, and reads its slices whole.

**Test.** `rot_on_another_node_does_not_prolong_the_wait_for_a_failed_holder`. The simulator's judge still goes by the first bound that it has seen.
