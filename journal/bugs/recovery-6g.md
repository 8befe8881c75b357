# recovery-6g: a condition can be judged by a ledger that went back after the nodes were heard (open)

**Seen.** By reading, and then in a test of the rebuild. A conditional put or deletion has had [its round](recovery-6d.md). Before it is committed, another put to that name is confirmed, and the ledger goes back unannounced and loses it.
The condition then holds, and the edit is committed. It gets 503, but after the rebuild it stands in the place of the confirmed put. The bytes of both are kept, under the hold `(rebuilt)`.

It takes two editors of one name, and a confirmation and a rollback that no coordinator notices, all while one call is on its way. That is milliseconds, unless the call is held up.

**Cause.** A rebuild replays what an edit did, and not its condition.

**Why it is open.** Hearing the nodes first closed all but this window, and no further round can close it: the loss can always come after the last one. The record would have to carry conditions, for the replay to judge.
That was not built. It changes the format of the rows on the nodes, and a replay that lacks earlier rows, as with no backup, would then drop edits that were confirmed.

**Test.** `a_condition_that_only_a_loss_made_true_replaces_no_confirmed_put` is expected to fail.
