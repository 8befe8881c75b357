# Room between two changes

**The problem.** The manual sized the archive at 75% full, and uploads stop at 80%. They add 1% a day, and new disks make room only when their change has *finished*. So by arithmetic uploads stopped after five days.
`status` warned from 70%, which such an archive always is. The alert also drew a line through the last day's fill, which each finish turns downwards for a day.

## The forecast

Coordinators note the size of all blobs every four hours, in the liveness record, for a week. That takes no transaction of its own, and a rebuild of the ledger starts it afresh.

| the growth goes by | |
| --- | --- |
| the fill | It falls at each finish, and after a rebalancing |
| the bytes at each switch | A fleet that seldom changes would average a burst away |
| the week's net growth | One large deletion would hide all the uploads |
| **the week's rises** | An archive that deletes in bulk as much as it takes in is warned too early |

The rate is kept as a share of what is stored, so it needs no factor for the code or for padding. Less than a day counts as a day, and warns nobody: a new cluster's first upload is no trend. Until then the old rules hold.

- **`epoch plan`** shows the fill at its bound. Each node has the more of what it holds now and what it will hold, and its planned share of the uploads.
- **`status` and the alert** look to the *next* change's bound: the time until that is due, or a day at least, and then the last bound, or an epoch at least. The last bound alone may be of a fleet that was empty.

At 40 PB that is 11 days after an ordinary change, or 10% of 2,670 disks. So the manual now says 69%.

**Not run:** a cluster for over a day. The forecast has unit tests and the alert has Prometheus's, and a real cluster's plan is only checked to show a fill.
