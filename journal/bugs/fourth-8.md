# fourth-8: a second rebuild retires the nodes that have turned up, and fills the rest

**Found by** an independent test of the fix of [third-4](third-4.md), which caused it. **Open.**

**How it shows.** The nodes have the join secret. Seven of ten are away for a rebuild, and turn up. The operator rebuilds with them from the latest backup, and not from [the same one](../../docs/ledger.md).
It names the seven as retired, and copies their data to the other three, which are then full. Uploads get 503 until `retire --undo` and a change. Nothing is lost.

**Cause.** A node that the backup doesn't have is presumed to have retired, however many there are.

**To try.** Refuse, and ask for `--retired`, when they are many. No fix has been tried. third-4's stays, since that bug lost data.

**Test.** `scripts/repros fourth-8`, which is expected to show it.
