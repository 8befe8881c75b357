# security-12: a new join secret locked a fleet out of its ledger

**How it showed.** Under `scripts/fleet`, after step 1 of changing the join secret no restarted coordinator reached its ledger. Every node could also derive the superuser's password.

**Cause.** The password was a hash of the secret's whole file.

**Fix.** It is a file of its own, `ledger-password`, which only the ledger's and the coordinators' machines have. An older fleet with no such file saves its derived password
at its first start, and is told to change it.

**Test.** `the_ledger_has_tls_and_a_password_that_outlasts_a_change_of_the_join_secret`.

**Cost.** A new fleet needs one more file, and `openssl`.

**An independent check** read the script's ways of finding the password, in a new fleet and an upgraded one, reran the change of secret, and found nothing.
