# record-2: steps of two nodes' clocks added up to a pause

**Found by** the independent check of the promises.

**How it showed.** The second step made a gateway unready, however much later it came.

**Cause.** A leap that was outvoted was never stored.

**Fix.** It begins a new run of that node's dates: [pause-vote](../pause-vote.md).

**Test.** `steps_of_other_clocks_do_not_add_up_and_short_pauses_do`, and `scripts/repros record-2`.

**Cost.** None. The script now varies its sizes: once half the nodes are 5 s fast, an overwrite of the same size and second got 503. By reading, that is [late-1](late-1.md), since the nodes' middle date then makes every signature seem old.
