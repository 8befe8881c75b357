# record-2: steps of two nodes' clocks added up to a pause

**Found by** the independent check of the promises.

**How it showed.** The second step made a gateway unready, however much later it came.

**Cause.** A leap that was outvoted was never stored.

**Fix.** It begins a new run of that node's dates: [pause-vote](../pause-vote.md).

**Test.** `steps_of_other_clocks_do_not_add_up_and_short_pauses_do`, and `scripts/repros record-2`.

**Cost.** None. The script now varies its sizes: once half the nodes are 5 s fast, an overwrite of the same size and second got 503. By reading, that is [late-1](late-1.md), since the nodes' middle date then makes every signature seem old.

**An independent review.** The changed script is as strict about this bug: on 0.2.0 it fails at the second step, by both of its checks (25 unready answers, 26 refused overwrites). It is less strict as a whole, since its new workload avoids a refusal that is real. With one size, the fixed program refused a key's only writer after the fifth step, in both of two runs (4 times, and once with quicker steps). It reported no pause, and the one message that was read was that of a late try, which fits late-1. Five nodes that were fast from the start caused no refusal in 10 s, so that cause is likely but not shown. The change is acceptable only if the case with one size is kept too, as an open bug.

That case is [record-2b](record-2b.md).
