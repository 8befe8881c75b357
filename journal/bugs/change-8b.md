# change-8b: a fault that begins in a change's last seconds

**The question.** A change gives up at the bound only on a holder that is seen to have failed, and [the signs](change-8.md) take up to 5 s. If one fails later than that, and is still at work, the change ends when the sign shows.

**What was wrong.** Reading back, when it had to go ahead of repair, aimed to end 5 s before the bound. So a sound holder could be at work that late by design. It now aims at 8 s:
5 for the silence, and one each for a heartbeat, the report and the finish. `reading_goes_ahead_of_repair_only_when_it_must_and_while_that_keeps_the_bound` has that figure. It costs repair three seconds of precedence.

**The rest breaks no promise.** No other work is planned for those seconds. Healing has the multiple of T before the one for reading back, and the fixed part has dead-after for a crash to be noticed.
A holder that is still healing then has either failed earlier, and is given up on, or has had a disk, a processor or a network that couldn't sustain the rate, which was a condition of the bound at 6b9345b too.
Nor could a design do better for that one. Before its sign it looks like a sound holder, and giving up on those would break the other half of the promise.

This is an argument: no storm has staged it.
