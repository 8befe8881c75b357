# fleet-2: commands on a copy of a local cluster's directory worked on the original

**Found by** an independent test of `scripts/fleet` and local clusters.

**Seen.** `local up` on the copy handed out the original's address, and `local down` stopped the original.

**Cause.** The copy had the original's pids, addresses and secret, and nothing said whose they were.

**Fix.** `local.json` has its directory's device and inode, which outlast a rename. Every command refuses a copy while any of those pids lives, or while it would share a `--ledger` with an original that is still in its place. `local up` and `local add` refuse a coordinator that they did not start.

**Test.** `no_command_on_a_copy_of_a_running_cluster_touches_the_original`.

**Cost.** None. A directory of an earlier version learns its inode at its next `local up`.
