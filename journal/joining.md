# The wrong process, or the wrong disk

These choices were reasoned, not measured against each other.

## Two processes with one name

In 0.1 the later one won. The loser exited, systemd restarted it after 5 s, and then it was the later one. Each turn of an empty folder
made the node's shards count as failed.

- **Refuse an empty folder while the node lives.** Not enough: one that got in while the node was rebooting is no longer empty, and they take turns again.
- **Refuse everybody until the node is dead.** Then every restart takes dead-after, and a rolling restart looks like 4,000 deaths.
- **Refuse another address while the node lives.** Not enough either: a node's name and its address both come from the host's name, so the likeliest
  duplicate, a cloned machine, has the same address.

So another address waits until the node is dead, and at the same address the coordinator asks who answers. After a restart that is the newcomer,
which hasn't joined. Of two clones, the one that the name resolves to wins, and it is the only one that anybody could use. That is one call for each start.

The newcomer waits and doesn't exit, so a replacement needs no second start. But then a duplicate that waits gets the name when the node reboots, and
would lock out 16 TB. Letting the older folder win would let a machine from the scrap heap turn out its replacement. So a folder wins at once if it stores over twice as much.
A duplicate needs two days at 50 MB/s to get past that, and by then it is the better half.

## A disk that isn't mounted

Nothing in the folder tells this from a replaced disk: both are empty.

- **The ledger could remember** that the node had a file system of its own. That doesn't help a new node, and refuses a harness that unplugs a disk and
  starts the node on the bare folder, so it needs a flag to turn it off.
- **A marker file** that the operator makes is one more step for 160 disks a week, and lands on the bare folder when the mount has failed.
- **systemd's `RequiresMountsFor`** was there already. It does nothing for a disk that has no line in `fstab`.

So there is only the flag, `--require-mount`, and the unit passes it. It is off by default, since trials and local clusters use plain folders.
