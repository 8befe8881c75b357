# recovery-8e: S3 reads get 503 while over 2f shards of volume 0 are on dead newcomers

**It breaks no promise,** and is a cost of [recovery-8b](recovery-8b.md). The new committee has then lost over 2f shards. The brief promises reads up to f, and the guarantees at 6b9345b said that past 2f they get 503.
6b9345b did serve them, from the previous holders.

**Why those can't vouch instead.** An overwrite is confirmed once 2f + 1 shards of the new committee have its mark. Let those be the ones that die, and let the ledger lose the overwrite before any other node has heard of it.
All that is left is then the same as if there had been no overwrite, and a read would give the old value. Storing every mark on the old committee too only moves the case to just after the finish, when its nodes may be gone.

**The way out.** Reads [by ID](recovery-8c.md) go on. Names can be read again once the newcomers are back, or `epoch advance --supersede` has replaced them.

**An independent check** agrees that it takes over 2f failures in one committee. It is a loss of availability against 6b9345b all the same.

**Test.** `names_can_be_read_while_over_2f_shards_are_on_dead_newcomers` is expected to fail.
