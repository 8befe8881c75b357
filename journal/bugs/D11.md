# D11: `put` never gets past parts whose holders are dead

**Open.** It takes more than f.

**How it shows.** The holders of an unfinished upload's parts die, and are replaced. Other uploads work again, but `put` of that file gets 503 until the upload is aborted (`DELETE /v1/uploads/ID`) or expires.

**Cause.** The parts may come back with their nodes, so the gateway neither lists them nor calls them lost. `put` begins by asking for that list, and only tries again.

**A fix to try.** Give that refusal a type of its own, and have `put` then send every part again.

**Test.** `put_sends_again_a_part_whose_holders_are_dead_and_replaced`.
