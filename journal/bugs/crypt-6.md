# crypt-6: after a scan, `nodes --readable` leaves out new disks that have plain bytes

Security. **Open.** An independent test found it in 0.3.0.

**How it shows.** All older blobs have been rewritten, a node joins, and the ledger is rebuilt by a scan while the plain copies are still kept. Repair writes them to the new node. No list of disks to erase names it.

**Cause.** The scan takes each member's `is_unreadable` from the backup (recovery/src/fleet.rs). The flags are cleared only when `is_all_encrypted` goes from true to false, and the scan leaves it false.

**A fix, untried.** Clear them as soon as the scan finds a plain stripe.

**Test.** [A script](../../tests/regression/rebuild/after-a-scan-disks-with-plain-bytes-are-not-listed-to-erase.py), which CI leaves out, since it needs a release from before encryption in `$OLD_SHARDTIDE`.
