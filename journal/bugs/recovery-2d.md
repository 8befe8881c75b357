# recovery-2d: a rebuild that lacks at most f shards is refused if the ledger was lost just after a switch or a finish (open)

**How it shows.** The rebuild changes nothing, and asks for `--abandon-volumes`, though no blob needs giving up. `scripts/simulate 0..300 --case short-lists` should meet it in a few seeds.

**Cause,** read from the logs and not proved. The [memos](recovery-2.md) are a heartbeat behind the ledger.

- A switch has made new volumes, which are empty. One memo names an unlisted node in one, and the other holders haven't heard of it. All its shards then count as missing.
- A change has finished, and its leavers have been unplugged, before their successors heard. The memos still name the leavers. This takes no missing node, and one ordinary seed has met it.

**Not tried.** The nodes can't tell either case from a list that is really short. No fix has been attempted, and there is no test but the simulator's case.
