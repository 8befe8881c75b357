# steward-1: an edit just after the join secret changes is lost with the ledger's machine

Lost. **Found by** an independent test.

**How it shows.** In step 2 of changing the join secret, the coordinator restarts, and confirms a master. Within about a second its machine is lost, with the ledger and the new secret. No node fails.
With the last backup, the old secret and a recovery key, the rebuild is refused: a node "has some that no known key has signed". Only `--abandon-edits` gets past that. The master then gets 404, and every token is dropped.

**The promise.** 23: a rebuild recovers every acknowledged edit. 26: the nodes and a recovery key are enough to read it all.

**Cause.** `sign_rows` (coordinator/src/edit_record.rs) signs pages with the new secret's key from the coordinator's first moment. A rebuild trusts only the keys of the backup, of its secret's file, and of over a third of the nodes' memos (recovery/src/fleet.rs, `keys`).
A node writes the key in its memo only at its next heartbeat after the rollback check has passed (node/src/follow.rs), and no edit waits for that. If the coordinator is lost first, the memos never get it.
By reading, the steps for a lost join secret have the same window.

**Fix.** A rebuild believes the rows that the newest data key decrypts, whoever has signed their page. The first fix took any data key, and a second reading saw that a recovery key which has been ended opens the older ones. No test covers that narrowing. No node has such a key, or can wrap one for a secret, and it is on the nodes before its first use. The page's bounds still need the signature.

Two other fixes were weighed. A node could add a page's key to its memo, but in a large fleet only 2f + 1 shards get the page, which is far under the third of the nodes that a rebuild asks for. A coordinator could sign with its older secret, but it has none after a secret is lost.

**Left.** The lost secret's public key is not recovered, so a certificate from that second must be fetched again. Clusters that share a join secret would believe each other's rows, if a node's operator carried pages and wraps from one to the other.

**Test.** [The script](../../tests/regression/rebuild/an-edit-just-after-the-secret-changes-is-lost-with-the-ledgers-machine.py), which CI runs. Its case is a race, so it may pass without having met the window. Without the fix it showed the bug in five runs of five.
