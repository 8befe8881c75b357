# forks-9: a paused primary woke, and confirmed settings and a retirement were undone

Found by an independent test of 5b7abb0a.

**How it showed.** A machine with the primary, a coordinator, a gateway and a node was paused, its standby was promoted, and it woke and committed the calls in its socket. One was `epoch advance`.

**Cause.** `find_last_switch` took the whole fleet of the highest switch.

**Fix.** [One history](../one-history.md): a row that is apart from an attested one is dropped as the record is collected, and every run of the ledger gets an attested row. A dead switch is ignored however many nodes have heard of it, unless it has made a volume that has slivers. That takes a scan.

**Test.** `a_stale_switch_undoes_no_setting_however_many_nodes_have_heard_of_it`.

**Cost.** See [the design](../one-history.md#what-it-costs).
