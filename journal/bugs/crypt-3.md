# crypt-3: a recovery key that was printed opened nothing

**Found by** an independent test of 0.3.0.

**How it showed.** `key recovery` printed a key and exited with 0. The ledger then went back by a moment, which nothing noticed (crypt-3). Or the command went to a copy of the ledger that had been frozen and replaced (crypt-4). Once the nodes had been replaced, the key opened nothing. `key new` was forgotten in the same ways. Neither left an event (crypt-7).

**Cause.** The commands were no edits. The coordinator answered once the nodes had the ring, but no node had a mark of that commit, and nobody heard the nodes' marks. A change hands on only the ledger's ring.

**Fix.** Check, store, attest, print. The command has the ledger checked against the nodes' marks, so a stale copy gives them no ring. The coordinator's answer names its commit, and the command has that confirmed and attested as a gateway would. `key list` makes the check too, since an operator discards a secret on its word. A change that takes effect leaves one event, which has a recovery key's fingerprint.

**Cost.** The commands must reach the nodes, and fail while over 2f shards are away. A change takes two more synced rounds.

**Left.** By reading: a `key new --end-recovery-keys` that failed, and whose ring reached only a few nodes before the ledger lost it, takes effect in a later rebuild that finds that ring. That also ends a recovery key that was made in between, as `key list` then shows.

**Test.** `a_command_for_the_keys_leaves_one_event_and_outlasts_the_ledger` and `a_ledger_that_the_nodes_cannot_check_says_nothing_of_its_keys_and_changes_none`.
