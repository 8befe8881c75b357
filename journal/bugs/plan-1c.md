# plan-1c: in a change, failures in two racks could show too low a margin

**Found by** an independent test of [handoff-4](handoff-4.md)'s fix. It is what the fix of [plan-1](plan-1.md) left.

**How it showed.** A leaver failed, and so did another leaver's successor, in another rack. Each committee had lost at most f shards, and all reads and uploads worked.
But the margin was negative until the first leaver's successor had rebuilt its slices. So the alert fired, and `maintenance` was refused.

**Cause.** A successor that lacked what its failed leaver had counted against both committees. A live set doesn't say in which epoch a stripe was certified, so a node couldn't tell a stripe
from before the switch from an upload that it had missed since.

| option | outcome |
| --- | --- |
| presume that such a successor has the new stripes | overstates the margin if it missed one just after the switch, or while it was down |
| keep each lease's new stripes in its row and in the live sets | a migration, and more to write with every upload |
| have the successor ask the ledger | chosen |

**Fix.** A node that counts against f in a change asks for the volume's stripes of this epoch, which lie in the leases that have changed since the switch. Its heartbeats then name the slices
that lack none of those, and no later upload. Such a slice counts in the old committee alone. It counts there even if its leaver is alive, since that one may lack the stripes unawares.

Without that report a slice counts in both, as before: until the ledger has answered, and in a change that a rebuild or an earlier version began. Gateways, which see no heartbeats, keep that lower figure for their extra checks beyond f.

**Tests.** `a_successor_that_lacks_only_older_stripes_counts_only_in_the_old_committee`, which now has the successors report, and on real processes `a_successor_counts_in_the_new_committee_only_if_it_lacks_an_upload_of_this_epoch`.

**Cost.** For each such node and volume, a call for each lease that has changed since the switch, which reads that lease's rows. It hasn't been measured on a large ledger.
