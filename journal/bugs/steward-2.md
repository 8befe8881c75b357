# steward-2: a recovery key that is ended while it is in the secret's file opens the new data key

Security. **Open.** An independent test found it.

**How it shows.** The join secret is lost, and the recovery key goes on the second line of the secret's file, as the manual says. Having been on every gateway, it is then ended with `key new --end-recovery-keys`, which exits with 0, and the line is taken out.
`key list` shows 0 recovery keys for the new data key. Yet the ended key and the disks read a master that is saved after all that, and everything else until the next `key new`.

**The promise.** With `--end-recovery-keys`, no recovery key that exists opens the new key, or later ones ([the keys](../../docs/encryption.md#the-keys), and the flag's help).

**Cause.** `LedgerKeys::draw` and `complete` (protocol/src/keys/ledger_keys.rs) wrap each key for every line of the coordinator's file, as a join secret, even if that line is a recovery key which the new era ends. `key list` counts only the wraps that are marked as for recovery, so nothing shows it.
By reading, a stolen join secret that is still on a second line, if only in one coordinator's file, gets the key of a plain `key new` in the same way, whenever that coordinator starts.

**Fix, untried.** Give no wrap of a later era to a recipient that is a recovery key of an earlier one, or refuse the command while such a line is in the file. Have `key list` show how many secrets open each key.

**Test.** [The script](../../tests/regression/security/a-recovery-key-that-is-ended-while-in-use-opens-the-new-data-key.py).
