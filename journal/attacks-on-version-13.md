# Independent tests of version 13's first parts

Two tests by models that wrote none of the code, of about half an hour each, on clusters of 5 to 10 nodes on a crowded machine. Most cases ran once. Their scripts are in [patches](patches): `attacks-on-uploads.patch` and `attacks-on-catching-up.patch`, which apply to fecadb24.

## Uploads, the mirror and S3, on 4d50439f

**All four finds came from [the new order of overlapping uploads](overlapping-uploads.md),** and three were silent where 8a78b3d5 had refused. Each is fixed, and has a test.

| find | the wrong assumption |
| --- | --- |
| A new master that resumed an abandoned upload was confirmed, and never shown | That an upload's bytes are as old as its beginning |
| rclone got 200, took the later master for its own corrupt copy, and deleted it | That a client is content with 200 |
| A mirror's old draft hid a master that was being uploaded at the second site | That a write which began later is newer |
| A mirror that stopped after adding a passed version left it current | That every displaced value has an event that says so |

So a linearizable history was not enough. Where the order isn't sure, the answer is 400 again.

These held: 2,100 overlapping writes under pauses; 235 slow uploads through kills and changes; 180 combinations of work at two sites; and a roll from 8a78b3d5, back, forward and finished, under load on SQLite.
Not tried: Patroni, flipped bits, a completion that is cut off, and a real proxy.

## Catching up and snapshots, before they were merged

No blob, name, version, lock or revocation was lost. It tried backups out of order, purged and repaired blobs, two switches with the leavers wiped, a catch-up killed at four steps, seven lossy promotions under load, an old copy that went on confirming, and a cluster of 8a78b3d5.

**One find, [since fixed](bugs/tokens-said-dropped.md).** After a catch-up, a later scan said that tokens were dropped, though none was.
So run the patch's `histories.py restores` and `all-looks-the-same-afterwards.py` again after mending it.

Not tried: a real Patroni's lossy failover, parts in an extent that the backup has as closed, `ledger drop-holds`, lifecycle rules, scoped tokens, full disks, and rows that expire.
`interrupt` in `rebuild_rig.py` accepts one connection, so it seems to stop a catch-up before its fence. The patch has one that works.

## What nobody has attacked

The early failover and the sick disks, beyond their author's runs. The check of slivers. Takedowns. The page. And every mend that followed these two tests.
