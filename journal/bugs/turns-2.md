# turns-2: a bound that rot has raised prolongs the wait for failed holders (open)

**Found by** seed 8 of `--case in-turns`, with the patch for [turns-1](turns-1.md).

**Seen.** Rot raised a bound of 12.5 s by 8 s, and the change waited all of that for a holder whose disk took no writes. Without the patch, a stayer's rot does the same.
It costs only time, and at most up to the plan's `bound_with_rot_seconds`.

**Cause.** A change has one deadline. `allow_for_suspects` moves it, so that sound holders can read the suspect leases, and `blocker` goes by it to give up on failed ones.

**Why it is open.** Failed holders should be given up on at the first bound, which a change doesn't keep. No fix was tried. The simulator's judge doesn't allow for a raised bound either.

**Test.** `rot_on_another_node_does_not_prolong_the_wait_for_a_failed_holder` is expected to fail. All the others have read everything. If the damage names no lease, the same holder is given up on in time.
