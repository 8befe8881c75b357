# C3: one simulated change took 224 s, of a bound of 219

**How it showed.** Once, before 6b9345b, with a repair rate far below that of uploads, and rot and `fsck` every few seconds. Its seed and settings are lost, so it can't be replayed.

**Cause, as it was noted then.** A previous holder that restarted forgot the rot that it had found. Its successor came to the gaps late, and the change waited for it as for one that is merely slow.

**Both halves have been fixed since.** Damage outlasts a restart (`a_slice_that_has_lost_a_sliver_to_rot_is_still_known_after_a_restart`), and a holder that has found damage is waited for only until the bound
([change-8](change-8.md), `a_holder_that_finds_damage_is_waited_for_only_until_the_bound`). `rot_that_an_fsck_has_found_counts_against_f_only_until_it_is_healed` plays rot with `fsck`, and judges the bound.
That these cure that very run is an inference.
