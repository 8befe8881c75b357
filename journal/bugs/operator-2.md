# operator-2: the fleet deleted the backup that a rebuild says to start over with

Found by an independent test of the operator's tools.

**How it showed.** A rebuild goes on without some nodes, and so without the last edits. It says to rebuild again from the same backup if a disk turns up within 7 days. Each `ledger` machine goes on taking a backup a day, and keeps three. So within three days no backup from before the rebuild is left. A rebuild from a later one doesn't look for the missing edits, and one from an empty database loses all names and locks of over 30 days. At 40 PB the rebuild itself may last that long, and all three backups are then of a ledger that is half rebuilt.

**Promise.** [ledger.md](../../docs/ledger.md#if-it-refuses): "Giving up destroys nothing at once. [...] If a missing disk turns up in that time, start over from step 1 with the same backup."

**Cause.** `Backups::take_if_due` (crates/shardtide/src/machine/ledger/backups.rs) tells backups apart only by PostgreSQL's identifier, which a restore keeps.

**Fix.** For 30 days after a machine has begun a new copy of the ledger, its earlier backups are neither counted nor deleted.

**Cost.** Room for twice as many backups meanwhile.

**Script.** [the-fleet-deletes-the-backup-that-a-rebuild-says-to-start-over-with.py](../../tests/regression/rebuild/the-fleet-deletes-the-backup-that-a-rebuild-says-to-start-over-with.py). It shows that the backup goes. What then becomes of the edits is from reading.
