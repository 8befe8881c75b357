# short-pauses: some pauses of a machine went unnoticed

**Found by** reading [the order of edits](../order-of-edits.md). It has not been shown on a cluster.

**How it would show.** A machine with a gateway and the ledger is paused with its clocks, and an old delete passes a later master. Or an advance with no `from` begins a second change.

**Cause.** Pauses of under 2 s weren't added up. A gateway that too few nodes had answered for 11 s trusted its stamps alone. And an advance asked the nodes, but went on if they had compared nothing.

**Fix.** Short pauses [add up](../pause-vote.md). An edit that needs the nodes anyway passes nothing since the last stamp that they have checked, however old that is. If it is overtaken, it asks them.
Holds and operators' commands still go on without an answer. An advance with no `from` gets 503 unless the nodes have ruled out a pause. The command and the console give `from`.

**Tests.** `steps_of_other_clocks_do_not_add_up_and_short_pauses_do`, `nodes_that_have_long_been_silent_hide_no_pause` and `a_check_that_compared_nothing_rules_out_no_pause`.
The second replaces a test which asserted that the stamps were trusted.

**Cost.** After 11 s without a vote, an overwrite of what has been edited since waits for the nodes' dates, for up to 8 s.
