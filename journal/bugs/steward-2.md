# steward-2: a recovery key that was ended while it was in the secret's file opened the new data key

**Found by** an independent test of 0.3.0.

**How it showed.** After a lost join secret, the recovery key was on the file's second line. `key new --end-recovery-keys` exited with 0, and `key list` showed no recovery key for the new data key. Yet the ended key opened it.

**Cause.** Every data key was wrapped for every line of a coordinator's file, as for a join secret.

**Fix.** `key new` is refused while the coordinator's file has a recovery key that must not open the new key. Another coordinator that still has that line makes no wrap for it.

**Left.** A stolen *join secret* that is still in one coordinator's file gets each new key. Nothing tells it from a secret that is being brought in.

**Test.** `an_ended_recovery_key_opens_no_later_key_for_being_in_a_coordinators_file`. [The script](../../tests/regression/security/a-recovery-key-that-is-ended-while-in-use-opens-the-new-data-key.py) shows it on the program.
