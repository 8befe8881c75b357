# steward-1: an edit just after the join secret changes is lost with the ledger's machine

Lost. **Open.** An independent test found it.

**How it shows.** In step 2 of changing the join secret, the coordinator restarts, and confirms a master. Within about a second its machine is lost, with the ledger and the new secret. No node fails.
With the last backup, the old secret and a recovery key, the rebuild is refused: a node "has some that no known key has signed". Only `--abandon-edits` gets past that. The master then gets 404, and every token is dropped.

**The promise.** 23: a rebuild recovers every acknowledged edit. 26: the nodes and a recovery key are enough to read it all.

**Cause.** `sign_rows` (coordinator/src/edit_record.rs) signs pages with the new secret's key from the coordinator's first moment. A rebuild trusts only the keys of the backup, of its secret's file, and of over a third of the nodes' memos (recovery/src/fleet.rs, `keys`).
A node writes the key in its memo only at its next heartbeat after the rollback check has passed (node/src/follow.rs), and no edit waits for that. If the coordinator is lost first, the memos never get it.
By reading, the steps for a lost join secret have the same window.

**Fix, untried.** Trust a page that a known data key authenticates: nodes have no such key, and it was stored on them before its use. Or store the signing key on the nodes, as a data key is, before anything is signed with it.

**Test.** [The script](../../tests/regression/rebuild/an-edit-just-after-the-secret-changes-is-lost-with-the-ledgers-machine.py). CI leaves it out, since it is a race.
