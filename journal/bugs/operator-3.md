# operator-3: after a rebuild, `undelete` gave other bytes an older date (open)

Found by an independent test of the operator's tools.

**How it shows.** A master is overwritten, and its key is then deleted. The ledger is backed up, and later rebuilt from that backup, with every node and every edit. `undelete` brings the master back with its first date, which is before that of the bytes that replaced it. A tool that goes by dates keeps those. Without the rebuild the master gets a new date. Conditions on the date are still answered rightly.

**Promises.** [s3.md](../../docs/s3.md): "a key's dates never go back". [undelete.md](../../docs/undelete.md): "It keeps its date, unless the key has had other bytes since."

**Cause.** A deleted key's last value is a note, `Note::of_deleted`, in the table `idempotency_keys`. A rebuild empties that (`CLEARED`, crates/ledger/src/recovery/replace.rs), and the replay makes only the notes of later deletions again. `Txn::undelete` (crates/ledger/src/versions.rs) takes a missing note to mean that the key has had no other bytes.

**The same mistake.** The note lasts 31 days, so with a longer grace period this needs no rebuild. It showed with a grace of 90 days and the ledger's clock moved on by 40, and not by 20.

**Suggested fix.** With no note, go by the key's newest hidden version.

**Script.** [after-a-rebuild-undelete-gives-other-bytes-an-older-date.py](../../tests/regression/rebuild/after-a-rebuild-undelete-gives-other-bytes-an-older-date.py)
