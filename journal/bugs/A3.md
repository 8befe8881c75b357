# A3: a backup from before a switch is believed by the nodes that missed the switch

**Open.** It takes far more than f.

**How it shows.** A switch is made while the holders of n − 2f shards are away, and uploads go on. Then the ledger is restored from before the switch, and only those nodes return. They vouch for it, and the newer blobs get 404.
Nodes that did hear of the switch, and return wiped, do the same.

**Cause.** Uploads don't wait for an old committee that is dead, so none of the nodes that the backup asks for has a later mark.

**A fix to try.** Refuse uploads after such a switch until enough of the old committee has noted it, or an operator says that those nodes are gone for good. That costs availability beyond f.

**Test.** `nodes_that_missed_a_switch_do_not_vouch_for_a_backup_that_lacks_uploads`. It counts both quorums on a `Fleet`, and has no wiped nodes.
