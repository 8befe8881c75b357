# suspect-9: a thief's recovery key opens all that is saved after the manual's steps

Security. **Open.** An independent test found it in 0.3.0.

**How it shows.** A thief makes a recovery key with a stolen join secret. The operator changes the secret, and runs `key new`. That recovery key and the nodes' disks still give every later blob.

**Cause.** `key new` keeps the recovery keys unless it has `--end-recovery-keys`, which the manual asks for only if one is known to have leaked.

**A fix, untried.** After a change of the join secret, have `key new` demand a choice.

**Test.** [A script](../../tests/regression/security/a-thiefs-recovery-key-opens-what-is-saved-after-the-manuals-steps.py), which is expected to show it.
