# stand-in: a rebuild waited without limit for a slow helper that stood in for another

**Found by** an independent test of [sweep-2](sweep-2.md)'s fix. With two slow disks, one run of four was late: 59 s of 47.

**Cause.** A helper was slow only by comparison with the others of its round, and a later round may ask just one.

**Fix.** Every round of a batch goes by how long most helpers took in its first.

**Test.** `a_stand_in_that_is_slow_is_gone_round_too`.

**Cost.** As sweep-2's.
