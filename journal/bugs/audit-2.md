# audit-2: a suspended `put --to` takes effect again, over a later master

**Found by** an independent check of recorded histories, on 6417779f. a807bacb has it too.

**How it shows.** A laptop is closed just as `shardtide put --to` has saved a draft of up to 24 MB, so the answer is lost. An editor saves the master. When the laptop wakes, over an hour later, the command tries again, replaces the master, and exits with 0.
After a rebuild of the ledger it does so however soon it wakes: the check met that with no suspension, as two versions from one command. `undelete` brings the master back within the grace, if anybody notices.
`put -r` has many files under way, so closing a laptop in its midst is likely to lose some answer.

**The promise.** Promise 20: writes and commands "take effect once". s3.md: "The `shardtide` commands … mark their retries, so each call takes effect once. Three cases remain". This is none of them.
Only promises.toml limits it, to "within an hour" and by "A rebuild forgets the tries".

**Cause.** The ledger keeps a call's note for an hour (`KEPT_FOR`, `ledger/src/idempotency_keys.rs`), and a rebuild drops it. It refuses what is older by `had_forgotten(since)`.
But `Gateway::send` (`shardtide/src/api.rs`) fetches a new `Shardtide-Since` for each try, so a retry looks fresh however old its call is. `RetryDeadline` doesn't stop it either, since it starts at the first failure, which is seen only after waking.

**Fix.** Every edit of a command keeps the stamp of its [first try](../../crates/shardtide/src/tries.rs). After half an hour of the ledger's time, or a rebuild, it sends that one again. While the ledger has the call's note, it gets the first answer. Otherwise it is refused, and the command exits with 1 and says that an earlier try may have taken effect. With 75 a script would run it again blindly.

An AWS SDK's retry after so long still takes effect again. It is byte for byte that of a call whose first try never came.

**Cost.** A file that was under way when a command was suspended for an hour, or when the ledger was rebuilt, fails even if nobody has touched its key. The next run saves or skips it.

**Test.** [across_a_rebuild.py](../../crates/shardtide/tests/s3/across_a_rebuild.py), `a_try_that_comes_an_hour_after_the_first_has_its_stamp`, and [a-suspended-put-takes-effect-again-over-a-later-master.py](../../tests/regression/retries/a-suspended-put-takes-effect-again-over-a-later-master.py). For the two hours it moves the stopped ledger's clock.
