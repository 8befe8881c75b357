# sluice-1: one unconfirmed edit on a restored backup takes a scan

Promise. **Open.** An independent test found it.

**How it shows.** After a power cut the ledger comes up from its last backup, before the nodes do. The operator makes a token with the join secret, and is warned that only the ledger has it.
Once the nodes are up, `ledger rebuild` says "It takes a scan of every disk, since this copy has made edits that give way to another copy's". If no node has followed the ledger yet, it begins that scan at once.
No other edit is about that token, and release 0.3.0 catches up. Nothing confirmed is lost. Restoring the backup again would avoid the scan, but the command doesn't say so.

**The promise.** 23: from a backup, the time depends on how much the backup lacks, and not on how much is stored. A scan stops the fleet, for days at 40 PB.

**Cause.** The token's row is the ledger's own, and apart from an attested one. `spoils_the_catalog` (recovery/src/dead.rs) counts `Granted`, like every outcome that isn't on its list, though it displaces nothing.
`Survey` (recovery/src/catch_up/survey.rs) then asks for a scan, unless the catch-up is unattended. That one keeps the same rows.

**Fix, untried.** Leave own rows that only add something to the old merge, as an unattended catch-up does. For the others, refuse with the advice to restore the backup again, and scan only when asked to.

**Test.** [The script](../../tests/regression/rebuild/one-unconfirmed-edit-on-a-restored-backup-takes-a-scan.py).
