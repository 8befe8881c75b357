# change-10: a change finished on the word of nodes that had died

**How it showed.** Successors with over 2f shards reported ready, and then lost their disks. Eight seconds later the last holder was ready, the change finished, and their predecessors deleted the only copies.

**Cause.** `settle` took a report of any age from a node that had no diagnosis yet, and that takes dead-after. A heartbeat was also dated when it was read, so one that had lain in a frozen coordinator's socket revived a dead node, and let its predecessor go.

**Fix.** Each heartbeat repeats the ledger's time from the last response, which proves that it is younger than that, with no clock on the node.
Once nothing else blocks a change, it notes the time and waits for such a word from its holders (`fleet/word.rs`). So there was one moment at which all were ready and alive.
Holders that don't answer in 5 s count against f, and their predecessors stay. A change that ends at a deadline, and a release after the finish, take a word of the last 5 s.
An old heartbeat revives no dead node.

Waiting for every holder to be heard or diagnosed was simpler, but a death just before the finish would then add dead-after a second time, and break the bound.

**Test.** `a_change_does_not_finish_on_what_successors_said_before_they_fell_silent` and the others in `fleet/word.rs`; `a_heartbeat_from_before_a_nodes_death_does_not_revive_it`.

**Cost.** A change that moves anything ends about a heartbeat later, or up to 5 s if a holder has just died, and rewrites the fleet once more. A heartbeat, its response, a change and the liveness record each have a new field, with a safe default where it is stored.

**An independent check** tried long dead-afters, restarts, a restored ledger and frozen coordinators, and found one hole. The ledger's clock stands still while no coordinator can reach it, so a word from before
an outage of any length was still fresh after it, and finished a change. A coordinator now compares that clock with its own, and after it has lost 3 s takes only newer words
(`no_word_from_before_the_ledgers_clock_stood_still_releases_anything`). That costs up to two heartbeats after an outage or a coordinator's start. The 5 s at a deadline remain.
