# ops-4: `retire --undo --rack` revived the secrets of machines that had left long ago

**Found by** an independent test of the operator's tools.

**It takes.** Plain use, and somebody who has a retired machine's secret.

**Trigger.** A node of rack-0 retires and leaves. Later the operator runs `retire --rack rack-0`, as for a dead rack, and takes that back with `retire --undo --rack rack-0`. Retired nodes stay on the list for at least 30 days, so with weekly changes most racks have some.

**Seen.** The old retirement is undone too. A stranger's process with that secret, at an address of its own, goes from `retired` to working. The next change gave it 7 shards, with 826,560 plain bytes of a master that was saved after the machine had left. The command's output names at most eight nodes, and gives no warning. Even with no stranger, the machines that have left become `dead` nodes whose secrets work.

**Cause.** crates/shardtide/src/nodes.rs, `Choice::names` and `among`, expand `--rack` and `--machine` to every node on the list, retired ones too. `Fleet::set_leaving` then clears `leaving` for all.

**Fix.** With `--undo`, `--rack` and `--machine` pass over retired nodes, and say so. Such a node is revived only by its name. In the console it has to be chosen alone.

**Test.** `a_rack_is_retired_at_once_and_status_stays_on_one_screen`. `scripts/repros ops-4` runs the script that first showed it.

**Cost.** A node that held nothing retires at once, so it too has to be named.
