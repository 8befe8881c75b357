# ruin-1: a node hung when an identity file that was set aside could be read again

**Found by** an independent test of the fixes to the store. It was never released.

**Cause.** [identity-1](identity-1.md)'s fix called a function with the register locked, and another change, made at the same time, had that function lock it too.

**Fix.** It sets the field itself.

**Test.** `identity_files_that_made_no_sense_at_a_start_are_taken_in_once_they_do`, which hung.
