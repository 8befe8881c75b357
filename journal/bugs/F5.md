# F5: a malformed fleet from a coordinator could panic a gateway

**Seen.** A view whose committee named an unknown node panicked the task that keeps the gateway's view and session. It takes the cluster's secret.

**Cause.** A fleet's nodes are looked up by their numbers, and nothing checked those. The other half of this entry, that lists of absent slivers weren't bounded for a whole `Many`,
had been fixed already, and `a_small_call_cannot_make_a_node_do_unbounded_work` tries it.

**Fix.** A gateway keeps the view that it has, and logs an error, unless every volume has all its shards and every holder and mark replica is a member.

**Test.** `a_gateway_takes_no_view_whose_committee_has_an_unknown_node`.

**Cost.** A pass over the committee for each new view.

**An independent check** looked for a sound fleet that is refused, and for a panic on a blob whose volume the view lacks, and found neither.
