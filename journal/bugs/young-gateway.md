# young-gateway: a gateway that has just started refuses overwrites for 3 s when nodes die (open)

**Found by** an independent [check of the promises](../promise-checks.md#030), on ace5d2fe.

**How it shows.** Two nodes of ten were killed 1.4 s after a gateway had become ready. For the next 3 s it gave 503, "the request was held up", to 14 writes and deletions of what had just been edited.
Nothing had been paused, and the other gateway refused nothing. Those tries changed nothing, and later ones worked.

It showed again in 1 of 40 rounds of the scenario `young-gateway-at-once`, which kills two nodes within 2 s of a gateway's start, and in none of 20 with the kills 4 s later. So few runs don't prove that the start matters.

**Likely cause,** by reading alone. A node can vote on a pause only once a verdict has followed its first date (`client/src/time/pause_vote.rs`). On one machine a poll is decided by its first answer, so at first a single node can vote.
If that one dies the verdict is `Unknown`, which counts as a pause for `WAKING_TAKES`. With several machines a poll waits for most of them, so a fleet should meet it far less.

**What might end it.** A gateway could call itself ready only after its second verdict. That was not tried.

**Test.** It has none, but that scenario, in [the check's patch](../patches/check-0.3.patch).
